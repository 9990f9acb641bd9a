# A read failed although a kept copy had its block intact

Four seeds failed the simulator's `lost_block` check at 0db2700d: a block was unusable on both members, and intact on a former member. None of them had destroyed that copy.
They looked like one bug, and had three causes.

```sh
bulkhead-sim --faults many_bad_blocks,unacknowledged_rot,promotion,drain,old_disk,kill --replay 31005870   # and 31012837
bulkhead-sim --replay 30062867   # and 30037071
```

## A promotion forgot the earlier cutovers

In the first two seeds, the primary lost an unacknowledged write to a block, and a cutover removed the mirror that had the acknowledged content. The mark's checksum was that of the lost write, so only
sequence numbers could identify the mirror's block. An operator then promoted the new member. That began a history which descends from no other, so the former mirror could no longer compare its
sequence numbers, and the read failed after ten minutes.

A promoted history now keeps its copy's cutovers as its **ancestry**, within the same limit of 24. Repairs use it, and releases do not, because a promotion may drop acknowledged writes.

| Option | Result |
|---|---|
| Treat the promotion as a cutover without proof | Wrong. The replaced members may have later writes, which the operator has given up, and one block would go forward alone. A stale copy's sequence numbers may also name other writes |
| Store the former member's identity in each mark | Changes the disk format, and every message that carries a mark |
| **Use the ancestry only for replicas that an ordinary cutover removed** | Chosen. That cutover fixed what the sequence numbers mean, so the existing rules apply unchanged |

The members that the promotion itself replaced still supply blocks only by their checksums. The stored flag `is_promotion` tells the two cases apart after a second promotion, which no existing field does.
Neither field waits for feature level 4, because 0.4.0 keeps them without reading them. A promotion that 0.4.0 has applied has no ancestry.

`spec/images.pml` now has promotions, and `PROMOTION_FORGETS_CUTOVERS` fails. The first version nested a `CutoverList` in itself, on which the fuzzer and the test of the record's size would have recursed without end.

## A source was larger than its target

Seed 30062867 also had a promotion, which was the wrong guess: the block's checksum matched. Its repair needed a write, and so a pair, and 1,200 re-mirrors in a row had failed.

A failed resize gives up only whole chunks, so the source was 8 KiB larger than a new candidate. A source sends a chunk with a bad block in full, to spare the candidate's own copy of that block, and it took the chunk's length from its own size.
The candidate refused the piece. A chunk that was continued after an interruption took its length from there too.

The first fix ended both with the volume, and cleared the chunk if a block beyond that end was dirty. That lost data: a restarted source lists its whole last chunk, and the clearing destroyed a cache's only intact copy of a bad block.
An interrupted copy of a partial last chunk did the same without any resize, because the candidate listed all 64 blocks. A bad block or a mark beyond the end still made the candidate refuse every copy.

A candidate now lists only blocks that it has, and the source sends only those before the end of the volume or of that list. `OversizedSourceTest` has each case. A candidate that was larger than the source, and listed blocks beyond the source's end, still lost its block to the chunk's clearing.
The source now sends zeros for those blocks instead. A candidate of 0.4.0 can list blocks that it lacks, and then refuses the zeros, so such a copy needs another target until that server is upgraded.

## Empty answers used up the repair rate

Seed 30037071 was only slow. Its node had 14 KB/s for repairs, and had repaired 1,023 blocks when the check came. Each of its 3,125 requests was charged as a whole block, although most went to the peer, a standby and
a former member that lacked the block.

An answer without a block now returns the unused part of its charge. In `AnswersWithoutABlockTakeLittleOfTheRepairRate`, 1 MiB at 32 KiB/s takes 46 simulated seconds instead of 75.
Asking the last successful holder first would save the requests too, but needs state for each pair and a rule for when to ask the others.

## Seeds afterwards

The four seeds pass, and so do 4,000 new ones with the faults above. That shows only that nothing else broke, because the first cause had appeared once in 10,000 seeds.

An attempt at a denser mix, `--faults unacknowledged_rot,promotion,drain,many_bad_blocks --scale tiny`, found no lost block in 8,000 seeds before the fixes, or after them. The directed tests are therefore the evidence.
Its seed 34005391 fails `unhealthy_volume` at 0baa77b4. A stale member's image leaves no space for its rebuild, and placement reports the [known wait](former-member-blocks-remirror.md) `kept_copy`.
The simulated operator adds a server for that wait only if a member is lost for good.
