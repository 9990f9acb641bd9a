# A write to its neighbor made a former member's block unusable

**Found by** a tester of the documented limits, from the limit in [bad-blocks.md](bad-blocks.md).

**How it showed.** A block was bad on the primary and on the standby that replaced the mirror. The guest wrote another block of its chunk before the
audit reached it. A read then waited 10 minutes and failed, although the former mirror ran and had the block.

**Cause.** The mark took the chunk's version as the block's last change. That was after the cutover, so the former member could not show that its
block was current.

**Fix.** The mark takes the bound that the store already keeps in memory for each block, on which delta copies rely too. It costs nothing. Either member's
mark is enough, because the repaired member supplies its peer.

**What remains.** Those bounds do not outlast a restart. If both members restart between the neighbor's write and the discovery of the damage, the read
still fails. So it may if many later writes to the chunk have merged the block's bound with theirs.

| Option | Why not |
|---|---|
| Compare the former member's block with the bad block's stored checksum | Blocks that end in their own CRC-32C all have the same checksum, so an outdated block could pass |
| Store the bounds with each row | It needs a new disk format, and was not built |

A read also still fails after 10 minutes while the former member is away. The member cannot tell that from a server that is lost for good.

**Tests.** `NeighborOfBadBlockTest`. Its second test shows what remains, as an expected failure.
