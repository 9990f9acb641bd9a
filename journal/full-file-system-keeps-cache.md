# A write waited on a full file system beside a cached copy

**Found by** a tester of the core.

**How it showed.** A sparse data file held a cached copy of 200 MiB on a file system of 300 MiB, and another volume's write waited for ever.

**Cause.** Only the store's own capacity caused evictions.

**Fix.** Each shard polls the free space of a sparse file's file system, more often as it falls. Below 128 MiB it evicts its cached copies and standbys, and below 256 MiB standbys stop growing, so
that they are not copied and evicted in a loop. Copies of unavailable volumes stay.

**Second fix.** A file system that another program filled between two polls still kept its caches. The eviction's log record waits behind the write that lacks space, and discarding the copy before
that record is durable would let a crash bring it back with its watermark and with holes ([returning space](returning-space.md)). The superblock is overwritten in place, so it needs no space. On a full
disk the store now names the evicted lineages there, and then discards their extents. A restart deletes each replica that the superblock names.

Lineage ids, unlike volume ids, are not used again by a later replica, once their creation is durable. Only such a replica is named. A first version named only unreserved replicas,
and the real programs showed that a cached copy keeps its reservation in the store.

| Option | Why not |
|---|---|
| Keep some space allocated, and free it when the file system is full | The other program, or the waiting writes, would take it before the record |
| Void the watermarks of all copies after every crash | A power loss would then cost whole copies |

**What remains.** The origin of an evicted clone is not discarded early, because a crash may bring it back. A file system that copies on write has no room
even for the superblock. A first version waited for that write, and so would have stopped the discards of deleted volumes there.

**Cost.** One durable write of the superblock for each group of evictions on a full disk.

**Tests.** `test_cached_copy_leaves_a_nearly_full_file_system_to_a_writer`, `test_cached_copy_leaves_a_suddenly_full_file_system_to_a_writer`, `InPlaceDiscardTest`, and
`DiscardTest.EvictionThatCannotBeRecordedKeepsItsDataAndDelaysNoPurge`.
