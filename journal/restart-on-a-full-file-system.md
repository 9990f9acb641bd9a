# A server exited at every start on a full file system

**Found by** an independent tester. A sparse file's file system filled between a checkpoint's superblock and its second copies, and the server restarted. It could then not even apply a purge.

**Cause.** Recovery restores a missing second copy and ignores a failure of that write. But the error went to the file's `WriteTracker`, for which the first error is final, so the store's first write failed too. The simulated disk has no tracker.

**Fix.** On a sparse file, a durable write is always a plain write and a flush, and a plain write's `ENOSPC` or `EDQUOT` is no failure of the device. That was the rule only once the store was running.
The two writes that recovery cannot omit, the format's upgrade and the log's patch, now wait for space instead of ending the start.

**Cost.** A few more flushes in a recovery.

**Test.** `FileDiskTest.WriteThatFindsNoSpaceInASparseFileFailsNoOtherWrite`. The wait of the two required writes has no test.
