# A purge beside a clone freed nothing on a full file system

**Found by** an independent tester. The purge of 94 MiB, of which a clone needed 1 MiB, returned no byte, and other volumes' writes waited without end.

**Cause.** On a full file system, the store discards a purged replica's extents before its deletion is durable. It did so only for a lineage without any image, and the clone's origin is one.

**Fix.** The rule now covers a lineage without a live image. A deleted snapshot never changes, so a row that a collection frees is not one that it read before a crash either. A deletion that is no purge still protects its lineage until it is durable.

**Cost.** None.

**Test.** `DiscardTest.FullDiskGetsBackWhatNoCloneOfAPurgedReplicaReads`.
