# A repair undid or applied a revert for one block

A tester of the core found it by reading, and showed it on real processes. A block of the snapshot had undetected bit rot on the primary, and the mirror
crashed between the revert's check and its record. A re-mirror completed the revert. The old mirror then returned, and the volume read
that block's content from before the revert, while it was listed as healthy. With the roles exchanged, the primary logged a revert alone and crashed, and the
tenant cancelled it. The mirror's bad block was then repaired with the snapshot's content.

**Cause.** A revert counts as an uncommitted write over the whole volume. The block's mark therefore allowed the removed member's earlier content, as it does
for a write that was never acknowledged. Such a write may be undone block by block, and its client repeats it. A revert is reported as done by
the new pair, and nobody repeats it.

**Fix.** A mark counts the last revert as committed, so no former member that lacks it matches by version. A former member with a revert that the
pair lacks does not match by version either, also after it has become the target of a copy. It supplies only blocks that have the lost checksum.

**First attempt.** That alone replaced the wrong answer with a hang. The former member had the right block only in its snapshot, and the waiting repair did not look
there. A request for a block now names the snapshot of the last revert, and the former member compares that snapshot's block with the lost checksum. Searching all of its
snapshots would have needed no new field, but up to 250 reads for each request.

**What remains.** If the member with the checksum is lost too, the other one has only an error marker. The read then waits and fails, and another revert restores the block.

**Cost.** One protocol field and one field of the replica's record, which an earlier release ignores, and one more read for each request to a former member.
After a revert on one side only, a bad block without a usable checksum is not repaired, although the revert may have left it unchanged.

**Tests.** Both tests of `StrandedRevertTest` read the earlier content without the fix, and both of `CancelledRevertTest` the snapshot's.
