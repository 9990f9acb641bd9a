# A slow flush kept a pair from forming

**Found by** a tester of the core.

**How it showed.** On saturated disks a new volume accepted no write, and a volume whose mirror had restarted was copied again and again.

**Cause.** An unpaired mirror says so every 0.5 s, and each message made the primary discard the sync whose flush it was waiting for. The grace period of 1 s also ended during the flushes, and the copy that then started ended in another sync with the same flushes.

**Fix.** The primary goes on while its flush is outstanding, and while the mirror's message names an earlier sync as the last that it has seen. A member that waits for its sync's flush tells its peer every 250 ms, unless its disk counts as slow, and both prolong the grace period. A sync that ends without a pair stops that, so a long catch-up still competes with a copy.

**Rejected or failed.** A hold-down in placement was rejected on paper: the mirror's report can arrive before the primary's, and the mirror does not know that the primary is flushing.

**Cost.** If a disk hangs during a sync, the pair is degraded only when the disk counts as slow, about 3 s later than before. There is one new peer message, which earlier releases ignore.

**Tests.** `SlowDiskTest.PairFormsWhileThePrimaryFlushesSlowly`, `SyncThatWaitsForFlushesStartsNoCopy` and `SyncThatWaitsForAHungDiskEndsInDegradation`.
