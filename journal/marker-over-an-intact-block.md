# A copy overwrote its intact block with an error marker

**Found by** reading [bad-blocks.md](bad-blocks.md) and [delta-copies.md](delta-copies.md), and then shown by a unit test.

**How it showed.** A block was bad on both members and intact on a lagging standby. After a write to its neighbor and a restart of the source, the
copy replaced the standby's block with an error marker, and the block was lost.

**Cause.** A restarted source lists whole chunks, and a whole chunk is cleared and sent again.

**Fix.** A mark proves that its block has not changed since its origin. If that is within the candidate's watermark, and the candidate does not list
the block as dirty, the copy sends the rest of the chunk without clearing it. The candidate still gets the mark, so the pair decides the block with a write.

**Cost.** Such a chunk's zero blocks are sent too.

**What remains.** If the source finds the damage only after its restart, nothing proves that the candidate's block is current, and keeping it could return old
data. That needs [durable versions of blocks](neighbor-of-a-bad-block.md). A new member that is alone also still does not return an intact block that carries
its source's mark. The read waits for the next re-mirror and then succeeds. Returning it earlier would be wrong, because the absent source may yet take another
content from a former member (`UndecidedBlockTest.CandidateWithTheIntactBlockReturnsItOnlyOnceThePairHasIt`).

**Tests.** `IntactStandbyBlockTest`. Its second test shows what remains, as an expected failure.
