# One slow measurement kept a client on a slow path

**Found by** CI, where `test_slow_path_to_the_primary.py` failed about one run in eight. An independent reader traced it to the client.

**Cause.** A client whose link to the primary has a backlog times a 64 KiB ping to the mirror ([the first fix](client-stays-on-a-slow-path.md)). It then
paused for 20 times that time, without a bound. One sample of 0.65 s used up the test's 15 s, and a sample of 3 s kept a volume on the slow path for a minute.
From the test's second round on, the measured connection is the one that was just throttled, so its first sample is often slow.

**Fix.** The pause is 1 to 2 s, and begins when the sample ends. Judging by the best of the recent samples was not needed, because each sample is judged
while it is the latest.

**Cost.** While a link has a backlog and the path to the mirror is slow too, that path carries up to 32 KiB/s of pings. Before, they took at most 5% of its time.

**Tests.** `NodeLinkTest.OneSlowMeasurementDoesNotDelayTheNextForLong` fails without the fix. The process test now also asserts that the primary has changed.
