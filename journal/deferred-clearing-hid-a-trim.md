# A copy onto a kept former member hid a trim from later copies

**Found by** the simulator, in 1 of 500 seeds with scattered rot, once [more former members kept their blocks](uncommitted-write-over-a-kept-block.md).

**How it showed.** After two re-mirrors, a new member had the old content of a block whose trim had been acknowledged.

**Cause.** A source leaves the zero blocks out of a whole chunk, and has the target clear the chunk, which records all of it as changed. A target that keeps its blocks
[zeroes them instead](former-member-blocks-remirror.md), but it did so only for those that it had written. It recorded no change for a block that was written and trimmed while it
was away. As the next source, it then left that block out of a delta for a copy that had the write and lacked the trim.

**Fix.** Such a target zeroes every block of the chunk that the source has left out.

**Cost.** It installs up to 63 more zero blocks for each chunk that is sent whole. The traffic does not change.

**Test.** `DeferredClearingTest.FormerMemberPassesOnTheTrimOfABlockThatItNeverHad`.
