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

**Second fix.** Two flipped bits, or a sector of garbage, still stopped the whole shard. The first block of a batch is mostly padding, so its last sector now holds a trailer with
the replicas' ids, the salt, the batch's number and its own checksum. Recovery uses it only for a batch that it has already found damaged. The trailer of a later batch shows that two
headers were damaged, and all replicas are then affected as before.

**What remains.** Damage to the whole first block, which includes a block that the disk cannot read, and damage to a batch without room for a trailer. All replicas then
need their peers or a [stored witness](../docs/replication.md#restarts-and-old-disks). Nothing on the disk says whose writes were lost, so that is the only safe answer for this format.

| Option | Why not |
|---|---|
| A trailer in a block of its own | A write of 4 KiB would log 12 KiB instead of 8 |
| Each batch names the replicas that the next may change | The first write of an idle volume would take two durable writes, and all active volumes would still wait |

**Cost.** One pass over the bits of a damaged batch's records, at startup. Two checksums of a sector for each batch, and no further bytes.

**Tests.** `LogDamageTest.NoFlippedBitIsTakenForATornWrite` and `TwoFlippedBitsInTheHeaderOrTheRecordsSpareTheIdleReplica` require that the idle replica is not affected; both used to
require the opposite. Two more cover a damaged trailer and two damaged headers. `test_damaged_batch_of_another_volume_stops_no_read` runs the real programs, and
`test_destroyed_batch_of_another_volume_stops_no_read` shows what remains, as an expected failure.
