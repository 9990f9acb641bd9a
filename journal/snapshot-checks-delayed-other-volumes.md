# The checks of a snapshot delayed other volumes

**Found by** a tester of the clients. While a host read a snapshot of 1,024 segments, another volume's first write to a new segment waited for over 40 s.

**Cause.** Since [the fix for deleted snapshots](deleted-snapshot-stays-readable.md), each segment asked the controller whether its snapshot still existed. Queries without
news are limited to 20 a second for a thread, and these filled the queue that idle sessions use. A read that needed the new members waited for its own segment's check.

**Fix.** The segments of a snapshot share one check. Checks have a queue of their own, which is served last, and a read that needs an answer replaces its check with an urgent query.

**Cost.** None. With more than about 120 snapshots being read on one thread, each is still checked less often than every 8 s.

**Tests.** `BlockClientTest.SegmentsOfASnapshotShareOneCheckOfItsExistence` and `ChecksOfSnapshotsDelayNoQueryThatASessionOrARequestWaitsFor`.
