# A rejoin deleted the set-aside copy of a block that both members had lost

A tester of the kept copies found this. One block was damaged on both members, with no usable checksum. A re-mirror [set its target aside](marker-over-an-intact-block.md) to keep the last intact copy.
The mirror returned before the cutover, the pair rejoined with the bad block, and the target deleted that copy within 25 s.

**Cause.** The copy was released by any paired member that needed no former member. That test counts only marks from an earlier pair, and no cutover had committed.

**Fix.** A member releases the copy only if it has no bad block at all. Both members must do so in the same epoch, because a mirror that has not read its own block yet knows of no loss.

**Test.** `UnidentifiedBlockTest.StaysSetAsideIfThePairRejoinsWithTheBadBlock`. Its first version damaged only the mirror's data, and the pair then repaired the block by the mirror's checksum.

**Cost.** Such a copy keeps its space while either member has any bad block, or until an operator discards it.
