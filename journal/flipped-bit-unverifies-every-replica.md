# One flipped bit made every replica of a shard unverified

**Found by** a tester of the documented limits.

**How it showed.** Both members of a volume crashed, and one bit flipped in the first sector of the primary's last log
batch, which held a write to another volume. The mirror stayed away. The first volume's reads waited, although
its client was alive and the damaged batch had nothing to do with it.

**Cause.** Recovery names the affected replicas from the batch's records. If the header or the records failed their
checksum, it could not read them, and marked all replicas of the shard as unverified.

**Fix.** `correct_batch_head` restores one flipped bit in the header, by trying its 256 bits, and one in the records,
from the difference of the checksums. The result only names the affected replicas. The batch is still dropped, and those
replicas are still unverified.

| Option | Why not |
|---|---|
| Letting a client verify an unverified replica | The batch may have held another client's write. That lost a write before |
| Replaying the corrected batch | Other damage passes for one bit with a probability of (bit count / 2^32), about 1e-6 for one sector. Replaying it would then return wrong data. A wrong list of replicas also needs the damage to have changed an id and left the records decodable |
| A second copy of the replicas' ids in another sector | It changes the disk format, and adds bytes to every batch |

**What remains.** Larger damage in the header or the records, such as a sector of garbage, still makes all replicas of the shard
unverified. They then need their peers or a [stored witness](../docs/replication.md#restarts-and-old-disks).

**Cost.** One pass over the bits of a damaged batch's records, at startup. The format is unchanged.

**Tests.** `LogDamageTest.NoFlippedBitIsTakenForATornWrite` now requires that no flipped bit affects the idle replica; it used to
require the opposite for the first sector. `TwoFlippedBitsInTheHeaderOrTheRecordsAffectAllReplicas` checks the rest.
