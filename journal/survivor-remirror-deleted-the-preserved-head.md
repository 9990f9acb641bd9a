# The survivor's re-mirror deleted the hidden snapshot with a block's last intact copy

**Found by** a tester of the fix for [uncommitted writes over kept blocks](uncommitted-write-over-a-kept-block.md).

**How it showed.** A former member had the only intact copy of a block. It took a re-mirror with an unacknowledged trim of that chunk, and the source was lost before the cutover.
The other member then copied to the same server. Afterwards the block was unreadable, and no export had it.

**Cause.** The block was only in the target's hidden snapshot. Only a former member supplies blocks from it, and the target stayed a candidate between the two copies.
The rules that keep a block under an error marker, or set the target aside, looked only at the head. The cutover then deleted the snapshot.

**Fix.** Before a piece with error markers is applied, the target reads that range of the hidden snapshot. If the snapshot's block passes the rule for the head's blocks, it is installed
under the source's mark, and the pair repairs the source. If it does not, and the head has no such block, the snapshot is set aside for an export.

Turning the candidate into a former member before the second copy was rejected: that copy would still race with the repair, and an unpaired member takes no inexact block.

**Cost.** One read for each piece with an error marker, while the hidden snapshot exists.

**Tests.** `UncommittedOverwriteTest.KeptBlockOutlivesTheRemirrorOfTheSurvivorOntoTheSameTarget` and `UnidentifiedPreservedBlockIsSetAside`.
