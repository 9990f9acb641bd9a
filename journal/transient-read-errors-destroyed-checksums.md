# Transient read errors destroyed intact checksums

**Found by** an independent tester, with a disk that failed eight consecutive reads. A checkpoint replaced a page of checksums by error markers, so that member lost 4 MiB of intact blocks.

**Cause.** The eight attempts had no delay between them, and took about a millisecond.

**Fix.** A checkpoint repeats the load for 5 s while the disk reports errors. A corrupt page is not repeated, and a client's read does not wait.
After one timeout the retries are suspended for 30 s, because a disk that fails all reads would otherwise stop every checkpoint.

Stopping the disk instead was rejected: two bad sectors would then keep a server from ever starting.

**Cost.** A page that is unreadable for good delays one checkpoint by 5 s.

**What remains.** After a longer outage of reads, the blocks are lost on that member, and only the next scrub finds them, as it finds any rot.

**Test.** `StoreTest.CheckpointKeepsTheChecksumsWhileAllReadsFailForSeconds`.
