# Reads hid a disk's hung writes

**Found by** a tester of the fixes for slow disks. A server's file system filled up while one guest read from it at 500 IOPS. The
server never counted as slow, so writes to its volumes waited without a bound, although a target was free.

**Cause.** A waiting operation was credited with all work that the disk had completed since its start, 5 ms for each read. Above 200
reads a second, the credit grew faster than the wait.

**Fix.** The credit is at most the work that was outstanding when the operation started, and 5 s for operations that overtook it. No
credit for later operations would call a disk slow whose scheduler prefers reads.

**Cost.** Such a disk is noticed 5 s later than one that hangs altogether. In the tester's script, the writes were acknowledged after 9.3 s.

**Test.** `MonitoredDiskTest.ReadsDoNotExplainAHungWrite`.
