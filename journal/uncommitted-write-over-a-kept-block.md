# An uncommitted write can replace the last intact copy of a block

This is open. A developer found it by reading, and a unit test confirmed it. Both members have a block as bad, and a former member has it intact. The primary stores a write to that
block, which its mirror misses because it fails. The former member is the only target of the re-mirror, and receives that write in the place of its block. If the primary is
lost for good before the cutover and the mirror returns, the block is unreadable. Without the stored write, the same steps read the block.

Setting the copy aside whenever the source has an uncommitted write was considered and not tried. The mirror has an error marker without a checksum, so only an export could then reach
the block, and the re-mirror would need space for a second copy.

`LastResortTargetTest.UncommittedWriteOfALostSourceIsExpectedToReplaceAKeptBlock` shows it as an expected failure.
