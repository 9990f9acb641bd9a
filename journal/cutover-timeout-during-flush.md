# A cutover timed out during its source's flush

**Found by** a review of the timeouts in recovery.

**How it showed.** In a unit test with flushes of 12 s, the source gave up its seal before it could propose the cutover.

**Cause.** The 10 s after which a seal is given up included the source's own flushes. The next attempt needed the same flushes.

**Fix.** The timeout starts again while the source waits for its own disk. A rejoin would wait for that disk too, and the other member can seal the same epoch. A target that takes 10 s for one flush has resigned by then, and is replaced.

**Cost.** None.

**Tests.** `SlowDiskTest.CutoverOutlastsSlowFlushesOfItsSource`.
