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

**Third fix.** A block without a usable checksum was still overwritten. No automatic use of the candidate's block is safe there. Two histories, one that wrote the block after
the candidate's watermark and one that wrote only its neighbor, leave the same chunk versions. With a damaged checksum page nothing else differs. A CRC32C of an earlier
format differs for most data, but not for a block that ends in its own CRC32C, so a match could return an outdated block. A mismatch does prove that the block is outdated.

The target therefore [sets its copy aside](former-member-blocks-remirror.md) before an error marker replaces a block that no checksum has ruled out, and an operator can export it.
That costs the volume's size and its stored bytes and raises an alert. The first version kept the copy until `discard-copy`, which the simulator
reported as leaked space in 4 of 500 seeds with scattered rot. It is now deleted once that server's member has no bad block, or once the old pair has rejoined and the copy has ended, which 2 of 700 seeds needed. None is made for a marker from an
earlier pair, for which a former member is kept. `UnidentifiedBlockTest` covers it.

**Fourth fix.** A target without that space logged an error and took the marker. So did one that only had to wait for its disk's pool, and a second attempt asked for the space again although the copy
was set aside already. The target now refuses the piece and reports that it is full, so placement takes another target, or writes wait with the reason `no_space` or `kept_copy`. They wait for a block that may be outdated,
until the failed member returns, or an operator adds a server or frees space. `CopyWaitsForTheSpaceToSetItAside` and `CopyThatIsSetAsideAlreadyNeedsNoMoreSpace` cover it.

**Fifth fix.** A standby was exempt, because at first nothing released its copy. Both members' polls do that now, so it is set aside like any other target. Removing the exemption was not enough: the store
cannot clone a replica without a reservation, so the standby refused the marker for ever. It now reserves its size first, and may evict other standbys for that. Without the space it refuses the marker, and placement backs off as for any full target.
It is then a cached copy, which can be evicted. The four tests of `UnidentifiedBlockTest` with `Standby` in their names cover it.

**A failed attempt below feature level 3.** Nothing can be set aside there. A build in which the target refused the marker instead was run in
`Level2UnidentifiedBlockTest`. It refused 20 of 20 further grants over 10 minutes although it had the space, no cutover was proposed, and the volume's write did not complete. The refusal did not save the block either:
the target remained a cached copy, which no command lists or exports, and which any allocation evicts. The attempt was dropped, since it stops writes for a block that nobody can reach.

**What remains.** The block is still overwritten below feature level 3, and by a marker from an earlier pair. `Level2UnidentifiedBlockTest.IsExpectedToBeReplaced` is the expected failure. And a lone member still does not return an intact block under a mark that was copied, for example
one from an earlier pair. No fix is safe there: the mark tells the absent source that nobody has read the block, so the source may take a former member's unacknowledged write instead,
and the lone member cannot reach it to take that promise back. The read waits for the next re-mirror and then succeeds
(`UndecidedBlockTest.CandidateWithTheIntactBlockReturnsItOnlyOnceThePairHasIt`).

A second review tried to remove that wait, and confirmed that no rule on the lone member can. Two tests begin in the same state. In the one above, the candidate is alone. In
`UnacknowledgedWriteIsTakenAfterTheIntactCandidateIsLost`, its source goes on without it and returns the unacknowledged write. The source cannot tell a lost candidate from one that has served alone for a while, so any answer
of the candidate could be followed by other content without a write. Only the controller reaches both. It would have to commit that the block may have been read before the read returns, and every later pair would have to honor that.
That needs a new stored fact, a feature level and a model, and was not built. It would also turn the second test's read into an error.

**Tests.** `IntactStandbyBlockTest`, and `test_restarted_source_takes_its_lost_block_back_from_a_cached_copy`.
