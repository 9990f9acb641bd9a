# A full target gave up a block for an unacknowledged write

**Found by** a reading of the code of [an earlier fix](uncommitted-write-over-a-kept-block.md), and shown by a unit test.

**How it showed.** The mirror had lost a block without knowing it, and then failed during a write to that block. The only target was a former member with the intact block, on a full server.
It took the write. The source was lost before the cutover, the mirror returned, and the block was unreadable.

**Cause.** A target without the space for its hidden snapshot deleted that snapshot, unless the source knew of a bad block. No member knows all of its bad blocks. A replica
with 255 snapshots likewise went on without the hidden one.

**Fix.** A target keeps the snapshot whenever the source has an uncommitted write, and waits for the space or the slot. Two changes keep that wait narrow.

- The source sends the chunks of its uncommitted writes last, in a second pass, if the target asks for that in its first list. The snapshot then pins only those chunks, where it used to pin every later chunk of the delta.
- `BeginCopy` says whether the source's peer is lost for good. Nobody needs the snapshot then, unless it holds blocks that another source has replaced. This also ends the
  [wait that a forced removal did not end](full-target-waited-after-a-repair.md).

A target that has taken the snapshot is no longer released by one member while the other is silent. That release would turn it into a cached copy, which has no snapshot.

The order of the chunks was rejected before as the only protection, because the time between the copy's completion and the cutover remains. The snapshot covers that time. Keeping only the overwritten blocks elsewhere was not built:
a full server has no room for them either, and the store's smallest allocation is a chunk.

**Cost.** Writes wait with the reason `kept_copy` if a member fails during a write, the only target is a former member, and its server lacks 256 KiB for each chunk of the writes in flight. They used to resume.
The wait ends when the member returns or is removed by force, or when an operator adds a server, frees space or discards the copy. If the source is lost after the snapshot, the survivor's copy to that target needs space for its whole delta, and a removal does not end that wait.
An interrupted first pass resumes at the first deferred chunk, and an interrupted second pass [may need more space](retry-pinned-the-whole-delta.md). The protocol has two new fields, which only feature level 3 uses.

**Tests.** In `UncommittedOverwriteTest`: `FullTargetKeepsABlockThatNobodyIsKnownToLack`, `FullTargetTakesTheCopyOfASourceWithABadBlockAndNoPeer`, `TargetNeedsSpaceOnlyForTheChunksOfUncommittedWrites`
and `TargetWithoutASnapshotSlotKeepsTheBlock`. Two tests had required a full target to take an uncommitted write while the peer was only away. One now has no uncommitted write, and the other removes the peer.
