# Load alone marked a disk as slow

**Found by** a tester of the core.

**How it showed.** A disk of 150 MB/s with a write cache and no FUA counted as slow under 48 outstanding writes of 1 MiB, and its server was evacuated.

**Cause.** A wait was explained only by the operations that had completed during it. Writes that share a flush complete together, so the first of them had no credit.

**Fix.** The outstanding writes' bytes explain a wait too, at 20 MB/s.

**Cost.** A hang is noticed later by 50 ms for each MB of outstanding writes, so about 3 s later at the limit of 64 MiB. Under a deep queue, a disk between 10 and 20 MB/s may pass as healthy.

**Tests.** `MonitoredDiskTest.WritesThatShareAFlushExplainEachOthersWaits`.
