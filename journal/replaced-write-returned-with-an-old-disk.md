# Two members held different contents for one unacknowledged write

The simulator's seed 4026693 at a draft of 899464fa failed with `lost_write`. The write had never been acknowledged, but a read had returned it, and the mirror's disk lacked it.

**Cause.** Only the primary had logged the write, and its block then went bad. The rejoin sent the mirror its own content under the write's sequence number, and left a durable
error marker on the primary. The primary's disk then went back to a time between the write and the damage, and the controller had no later position for it.
Both members now had the same sequence number with different contents, and paired. Reads returned the write until a failover, and the earlier content after it.

**Fix.** The sender stores the sequence number of such a write with the marker, and the receiver with the write. Both state them in a sync. A member that has the
write, but does not remember sending the substitute that its peer has received, has an old disk and becomes stale.

**Rejected without a trial.** Writing the block again after the rejoin leaves a window before that write. One number for both directions would make a receiver
stale that got the intact write first.

**Cost.** Three protocol fields and about 20 bytes of the replica's record. The old disk's replica is copied again. An earlier release ignores the fields, so both servers need the fix.

**Tests.** `ReplacedWriteTest.HasOneContentAfterAnUnnoticedRollback` fails without the fix. `ReplacedWriteTest.HasOneContentAfterACrash` is the same sequence without the old disk.
