# ENOSPC from a durable write can be the flush's error

**Problem.** On a sparse data file, a write that fails with `ENOSPC` or `EDQUOT` is repeated until there is space, and does not count as a failure of the disk.
That is right if the allocation failed, because nothing was lost. A log write had the flag `RWF_DSYNC`, so its result might also have been that of the flush.

**How we knew.** By reading; nobody has seen it happen. In Linux, `iomap_dio_complete`, which ends the direct writes of ext4 and XFS, calls `generic_write_sync`
for such a write and returns that function's error as the write's. `fsync(2)` lists `ENOSPC` and `EDQUOT`, also for an earlier write that failed. Such an error is reported
once, so the repeated write would have succeeded, and a later checkpoint would have relied on writes that the file system or a thinly provisioned device had dropped.

**Options.**

| Option | Result |
|---|---|
| Treat every `ENOSPC` of a durable write as a failure | A full file system would stop the disk instead of delaying its writes |
| Call `statvfs` after the error, and wait only if the file system is full | The store's own discards free space at that moment, so a harmless error would often stop the disk |
| Check a second descriptor with `fdatasync` | It sees the errors that the page cache records, but not a failed cache flush of the device |
| A plain write, and then a flush | Each error has one meaning. Chosen |

**Cost.** One more ring operation for each durable write, only on a sparse file that is not on tmpfs. Devices and preallocated files never wait for space, and keep `RWF_DSYNC`.

**Test.** `FileDiskTest.DurableWriteThatMayWaitForSpaceHasItsOwnFlush` uses a descriptor that accepts writes and fails flushes. No test makes a real flush fail with `ENOSPC`.
