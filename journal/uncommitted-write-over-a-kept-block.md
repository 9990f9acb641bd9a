# An uncommitted write replaced the last intact copy of a block

**Found by** reading the code of [last-resort targets](former-member-blocks-remirror.md), and confirmed by a unit test.

**How it showed.** Both members had a block as bad, and a former member had it intact. The primary stored a write to that block, which its mirror missed because it failed.
The former member was the only target of the re-mirror, and received that write in the place of its block. The primary was lost for good before the cutover, the mirror
returned, and the block was unreadable.

**Cause.** There were two. The write had removed the source's mark, so the source released the former member, which became a cached copy that no member asks. And a copy
that did keep its blocks still took the write, although the absent peer lacked it.

**Fix.** A release by a source with uncommitted writes no longer makes a cached copy: the former member continues with `KeptBlocks`. Just before the first piece that may hold
such a write or trim, the target takes a hidden snapshot of its head. If the copy stops, or completes without a cutover, a member gets its block from that snapshot, by the lost
checksum or by the chunk's version. The snapshot goes with the `KeptBlocks`: when the cutover has committed, or when both members have released the copy.

| Option | Why not |
|---|---|
| Let the returning member take the unacknowledged write | Only a mark from an earlier pair proves that no read has returned the old content. A trim leaves no block to take |
| Set the copy aside | Nearly every source under load has uncommitted writes. A clone reserves the volume's size again, and needs an operator |
| Send those chunks last | The time between the copy's completion and the cutover would remain |
| Leave those blocks to the rejoin after the cutover | An uncommitted write may have been acknowledged, so the new member must have it |
| Always wait for the snapshot's space | An ordinary crash would stall writes in a small, full zone that has no bad block |

**Cost.** The chunks that the copy changes after the snapshot take space twice until the cutover. If that space is lacking and the source [has a bad block or is overwriting one](full-target-waited-after-a-repair.md), writes
wait until an operator adds a server or discards the copy. A copy that stops keeps its reservation until both members have answered. It needs feature level 3.

**What remained.** A full target whose source knew of no bad block gave up the snapshot, for the reason in the table's last row. It [now waits](full-target-gave-up-a-block.md).

**Tests.** `UncommittedOverwriteTest`.
