# A failed flush of one shard destroyed another shard's writes

**Found by** a tester who followed up leads from reading the code, with a disk behind a write cache that fails one flush and
drops its content.

**How it showed.** The disk had two shards. The failed flush belonged to a log write of the first, and the cache held checkpoint
writes of the second. After a restart both volumes were `healthy`, but the second one's acknowledged blocks were bad on that server,
and were lost with its peer.

**Cause.** Each store had its own `FailStopDisk`. The second shard's flush succeeded, because the cache was empty by then, so it
wrote its superblock and gave up the log that held the only good copy of those blocks.

**Fix.** `WriteTracker` belongs to the open file, so all shards and the label writer share it.

- The first error of a write or flush is final. No later one starts, and those in flight complete with that error.
- A flush or a durable write completes only after all writes and flushes that were in flight when it returned have succeeded.
  Stopping at the first error is not enough, since the kernel may return the success before the other thread has seen the error.
  It covers log writes, which on a device without FUA are a write and a flush that another failure can separate. It also covers two
  requests of one shard.
- A shard that stops hands over the results of its requests in flight. The ring used to drop them.

**Rejected.** Stopping the other shards from the supervisor, without their last flush, leaves the same race. Taking a stopped shard's
requests for failures would turn every clean stop under load into a disk failure for the slower shards.

**Cost.** A log write waits for the requests that are already in flight on its disk, and for the threads that own them. A write that waits
for a full file system does not delay it. On tmpfs, which has no cache, nothing waits.

Durable 4 KiB writes a second over NBD, on two servers with four shards each, in three alternating runs of 5 s. The virtual machine had a load average
of about 50 on 32 cores, so the figures are rough.

| Load | Before | After |
|---|---|---|
| One volume, depth 1 | 985, 781, 505 | 917, 975, 1,021 |
| Four volumes, depth 16 each | 16,631, 15,866, 15,121 | 9,725, 12,602, 12,980 |

**Tests.** `FileDiskTest.FailedWriteOfOneShardFailsTheWritesAndFlushesOfAnother`, and `OverlappingWriteTest` for the order in which the success
comes first.

On a machine with idle processors, the [same kind of load](runs-overview.md#cost-of-the-safety-fixes) lost no rate, and took a fifth more processor time.
