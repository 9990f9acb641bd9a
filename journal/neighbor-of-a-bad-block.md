# A write to its neighbor made a former member's block unusable

**Found by** a tester of the documented limits, from the limit in [bad-blocks.md](bad-blocks.md).

**How it showed.** A block was bad on the primary and on the standby that replaced the mirror. The guest wrote another block of its chunk before the
audit reached it. A read then waited 10 minutes and failed, although the former mirror ran and had the block.

**Cause.** The mark took the chunk's version as the block's last change. That was after the cutover, so the former member could not show that its
block was current.

**First fix.** The mark takes the bound that the store keeps in memory for each block. That was lost in a restart, and in a chunk with many
writes, whose blocks share five bounds.

**Second fix.** The store already has one durable fact about every block: its checksum. A member now names the lost block's checksum, and treats a block that matches
like its own disk's answer after a transient error. The rules for inherited marks apply unchanged, so no new order of contents is possible.

CRC32C cannot do that. All blocks that end in their own CRC32C have the same one, and so do all versions of a block of records that each end in theirs. An outdated block
would match every time. For the same reason, the store did not notice a lost write to such a block. Disk format 4 therefore uses a CRC-64 that is folded to 32 bits, in a variant that
we know from no data format. A CRC32C from an earlier format still verifies a read, but identifies nothing.

**Is that a proof?** Not in the way that a version is. An outdated block passes with a probability of 2^-32, unless its writer has constructed the collision. That chance is
taken once for a block that both members have lost and that was written since. Every read from a disk that may lose writes relies on the same test.

| Option | Why not |
|---|---|
| The stored CRC32C, with or without the chunk's version | An outdated block can match systematically, and the version shows only that some block was written |
| Store the five bounds with each row | They merge in a busy chunk, so the loss would remain there |
| A durable version for each block | Exact, but it takes 512 bytes for each chunk and a further page write in each merge. A formatted disk has no area for it, and a full one has no free extents |
| A bounded list of changed chunks in the manifest | It covers seconds of a busy shard, while an audit takes hours and a cached copy lives for a day |

**Cost.** Earlier releases refuse a converted disk. A checksum of 4 KiB took 129 to 140 ns instead of 130 to 134 ns (three runs on an AMD EPYC, in cache). Reading a block of an earlier format computes both.
Either may match, so random damage passes with a probability of 2^-31 instead of 2^-32, and CRC32C's guarantee for bursts is gone. One or two flipped bits always change the new checksum.

**What remains.** A block that an earlier release stored, or whose checksum page is damaged too, still depends on versions. What follows is an argument, and nothing was built.

No safe fix exists for a damaged checksum page. Take two runs after the former member has left with the content A. In one the guest writes the block's neighbor, and in the other it writes B to the block and then the same neighbor, with
a write elsewhere in the first run to keep the sequence numbers equal. Let both blocks have held data before, and let the members merge their logs and restart. Once the block and its checksum are destroyed, the members' chunk versions, written masks and readable
data are the same in both runs, and so is the former member. A rule that returns A in the first run returns it in the second, where it is a wrong answer. Only a further durable record for each block could separate them, and the table says why no disk has room for one.

The same two runs apply to an earlier release's CRC32C if A and B have the same one, which is systematic (`FormatTest.BlocksThatEndInTheirCrc32cHaveDifferentChecksums`). No test of A alone excludes that, because its records may have any length.
A partial fix is possible there: a member could record its last sequence number at the conversion, since a block with an old checksum was stored before it. That helps only a former member that left after the conversion, and
reverts, clones and reused copies all bring old checksums to later sequence numbers. A mistake in any of them would turn a read error into wrong data, so it was not built. Such a former member is kept for an export while the audit or the mark lasts, and is [set aside](marker-over-an-intact-block.md) if it becomes a target.

A second review looked for a fact that separates the two runs, and found none. The peer's checksum is already used, so only the loss of both members' checksums remains.
Any copy that lacks the write to the neighbor is in the same position as the former member. The read still fails.

**Tests.** `NeighborOfBadBlockTest`, whose last tests show that an outdated block is refused, and what remains as an expected failure. `FormatTest` has the checksum's properties.
