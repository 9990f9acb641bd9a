# Trimmed space counted as stored

**Found by** an independent tester. A volume was written in full and then trimmed. Its disks took no standby, and after a crash another volume's writer waited with `no_space` beside disks that held no data.

**Cause.** A trimmed chunk keeps its row. Only an overcommitted disk with little room freed such rows, and the reported room counted them as used, so placement never made the disk overcommitted.

**Options.** Freeing the rows after a delay raises `oldest_listable_sequence`, so a former member would need a full copy after every `fstrim`. Freeing them below 25% of room on every disk still hides up to 75% of a disk.
The rows are therefore reported as room, and freed on demand.

**Fix.** Once a second, a shard counts the rows that its paired members could free. The count is a lower bound, because an empty row that hides a snapshot's data must stay.
An allocation that those rows would cover requests the existing reclaim from all shards of the disk, and is retried meanwhile. So does one that leaves less than an eighth of the shard unused, so that trimmed rows go before standbys do.
A shortage that they cover causes no purge.

**Cost.** A copy that needs such rows starts about 2 s later. Each shard visits its replicas once a second.

**What remains.** [Only pairs free trimmed space](only-pairs-free-trimmed-space.md).

**Tests.** `TrimmedSpaceTest`.
