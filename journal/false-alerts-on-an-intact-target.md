# A re-mirror from a source with bad blocks raised false alerts on its intact target

**Found by** an independent reading of the runbooks. A member had 20 corrupt blocks, and its peer was killed, replaced and started again. No data was lost, but:

- The target's `server_repaired_blocks_total` rose by 20, in five of five runs. That raises `BulkheadDiskCorrupting`, whose runbook replaces the disk.
- A cached copy that the target had set aside for its blocks was listed as `later_writes`, whose runbook tells the tenant that writes may be lost.
  Its purge also counted as that of a copy with writes.

**Cause.** The counter included the repairs of error markers that the copy had brought. Every copy that was set aside had one of the two reasons that mean writes.

**Fix.** A repair counts only if the block was unreadable, and either had a checksum or was marked in the present pair. A copy with the sequence number 0, which
the server deletes by itself, has the reason `missing_blocks`, and its purge is silent.

**Cost.** Like a former member with `missing_blocks`, such a copy no longer keeps a deleted volume from expiring. A block of a damaged checksum page looks like
an error marker, so its repair is not counted if a cutover came first. As before, a mirror does not count a block that its primary repairs with a write.

**Tests.** `InheritedBadBlockTest.RepairsCountOnlyForTheDiskThatLostTheBlocks` and `SetAsideBlockTest.ReportsNoLaterWrites`. Both failed before.
