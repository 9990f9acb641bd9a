# The operator page printed failing commands and miscounted segments

**Found by** a tester who used the page in Chromium. Remedies read `bulkhead bulkhead ...`. One stalled segmented volume was
listed once for each segment, with the time since its degradation as its wait, and `status` counted it as often. The members
of a degraded volume were the healthy servers of its first segment.

**Cause.** The API's `suggested_command` already has the program's name. The existing test looked for a substring, which the
doubled text contains. Placement's entries and its count of waiting writers were of pairs.

**Fix.** The page prints the command as it is, and the test runs what is printed. Placement counts each volume once, and the
page merges a volume's entries and shows only the client's own wait. It names the members of the first segment that has the volume's health.

**Cost.** A stall that only placement has heard of shows an unknown wait until the client reports it.

**Test.** `test_stalled_segments_are_one_volume_and_the_printed_remedy_works`.
