# A repair took a block from before a revert

**Found by** a tester of the core.

**How it showed.** A member was replaced while it was down, and the volume was then reverted. Another member moved away and back onto its cached copy. When that one found a bad block while its peer
was away, it took the block from the first member. The volume and the snapshot then returned the content that the revert had discarded, and were `healthy`.

**Cause.** A revert changes no row. It raises a floor under the versions of all chunks, and a replica loses that floor when it becomes a copy. The rows then showed their versions from before the
snapshot, so the mark said that the block had not changed since the former member left.

**Fix.** A block's version is never below `oldest_listable_sequence`, which a revert raises and every copy inherits. Listings already relied on it, so only marks were wrong. Keeping the floor
in a copy would make all of its chunks dirty whenever its watermark is lower, and would not correct the rows that earlier releases have copied.

**Cost.** Omitted trims and a conversion from format 2 raise that sequence number too. A former member from before it can supply a block only [by its checksum](neighbor-of-a-bad-block.md).

**Test.** `SnapshotTest.BlockVersionCoversARevertAfterTheReplicaHasBeenACopy`.
