# A copy overwrote its intact block with an error marker

**Found by** reading [bad-blocks.md](bad-blocks.md) and [delta-copies.md](delta-copies.md), and then shown by a unit test.

**How it showed.** A block was bad on both members and intact on a lagging standby. After a write to its neighbor and a restart of the source, the
copy replaced the standby's block with an error marker, and the block was lost.

**Cause.** A restarted source lists whole chunks, and a whole chunk is cleared and sent again.

**Fix.** A mark proves that its block has not changed since its origin. If that is within the candidate's watermark, and the candidate does not list
the block as dirty, the copy sends the rest of the chunk without clearing it. The candidate still gets the mark, so the pair decides the block with a write.

**Cost.** Such a chunk's zero blocks are sent too.

**Second fix.** If the source found the damage only after its restart, no mark proved anything, and the block was still lost. The source now asks a candidate that holds data for
each bad block [by its checksum](neighbor-of-a-bad-block.md), before it sends an error marker. It sends the block that it gets back, and repairs its own. Before the seal it
does the same for its other marks. No mark is then copied, so a new member that loses its source returns the block at once. That costs a round trip for each bad block, and nothing
for a fresh copy.

Letting the target keep a matching block under the mark would need no reply. The block would then wait for a write of the pair, which a lone member cannot make.

**What remains.** A block without a usable checksum is overwritten as before. And a lone member still does not return an intact block under a mark that was copied, for example
one from an earlier pair. No fix is safe there: the mark tells the absent source that nobody has read the block, so the source may take a former member's unacknowledged write instead,
and the lone member cannot reach it to take that promise back. The read waits for the next re-mirror and then succeeds
(`UndecidedBlockTest.CandidateWithTheIntactBlockReturnsItOnlyOnceThePairHasIt`).

**Tests.** `IntactStandbyBlockTest`, and `test_restarted_source_takes_its_lost_block_back_from_a_cached_copy`.
