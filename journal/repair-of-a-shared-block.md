# A repair left the snapshots damaged

**Found by** a tester of field procedures.

**How it showed.** A volume and its snapshot shared a bad block. A read repaired the volume, and the snapshot stayed listed as `healthy`. After
the loss of the other server, the snapshot gave `EIO`.

**Cause.** The repair installed the block like a write, in a new row, and replaced it in place only when space was short. The snapshot kept the old
row, and nothing read it before the next scrub.

**Fix.** A repair replaces the block in place, which heals every snapshot and clone that shares it. That is not possible for an error marker, for a
block that a cutover has left undecided, or for one that is lost or overwritten first. So after every attempt the member reads that block in each of
the volume's snapshots, and marks those in which it is bad. They are then degraded, are fetched again, and cannot be reverted to meanwhile.

Marking every snapshot as soon as the volume's block is bad would be simpler, but the repair of a snapshot reads all of it.

**Cost.** One read of 4 KiB for each snapshot and attempt, one at a time on a node. A repair no longer pins a chunk.

**Tests.** `SharedBadBlockTest`.
