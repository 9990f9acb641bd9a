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

**Third fix.** From 44 small writes, the records reached that sector and the batch had no trailer. It is now the last sector before the data blocks, and the sector table is padded so that the records never reach it.
An unreadable data block of the last batch also affected all replicas, because it might have been a later header. Recovery now [examines the one sector](damage-hid-the-last-log-batch.md) where that header would be.

**What remains.** All replicas need their peers or a [stored witness](../docs/internals/replication.md#restarts-and-old-disks) in three cases.

- The batch's first block is lost, or the block after the last batch, which may have been the first block of another. For most batches that is the only block that names replicas: a commit, a change of metadata or a write of whole chunks has no other, and data blocks are the tenant's.
  Two batches for different replicas then leave the same disk, so no recovery can tell them apart. A narrower answer needs another block in every batch.
- The header is lost, and the records fill more than one block. Recovery could search for the trailer, but a torn attempt at the same batch may have left one there that names other replicas.
- The batch changes more than 40 replicas. The record of the loss must replace the header in one atomic sector write.

**Attempt.** For a batch without a usable trailer, I let recovery name only the replicas that the replayed batches had changed. Two of the store's three expected failures then passed.
But the lost batch may hold the first write to a replica since the checkpoint. That replica lost an acknowledged write and still counted as intact, so
`NoDamagedRangeOfTheLastTwoBatchesLosesAWriteSilently` and three other tests failed. The following options were not built.

| Option | Why not |
|---|---|
| A trailer in a block of its own | A write of 4 KiB would log 12 KiB instead of 8, and a commit 8 instead of 4. The largest write and the end of its generation would no longer fit the log areas of small disks that are already formatted |
| Exchanging the trailer with the last sector of the data | It takes no further bytes, but helps only batches with data blocks, and the last batch of a shard is a commit within 100 ms of its last write |
| Closing a batch at 40 replicas | A failover of 1,000 volumes would take 25 durable writes in a row instead of one |
| Each batch names the replicas that the next may change | The first write of an idle volume would take two durable writes, and all active volumes would still wait |

**Cost.** One pass over the bits of a damaged batch's records, at startup. Two checksums of a sector for each batch, and one more block for a batch whose records would end exactly with a block.

**Tests.** `LogDamageTest.NoFlippedBitIsTakenForATornWrite` and `TwoFlippedBitsInTheHeaderOrTheRecordsSpareTheIdleReplica` require that the idle replica is not affected; both used to
require the opposite. Others cover a damaged trailer, two damaged headers, batches of up to 120 writes and an unreadable data block. `test_damaged_batch_of_another_volume_stops_no_read` runs the real programs, and
`test_destroyed_batch_of_another_volume_stops_no_read` shows what remains, as an expected failure, as do three `IsExpectedTo` tests of the store.
