# Two members held different contents for one unacknowledged write

The simulator's seed 4026693 at 7a1a8068 failed with `lost_write`. The write had never been acknowledged, but a read had returned it, and the mirror's disk lacked it.

**Cause.** Only the primary had logged the write, and its block then went bad. The rejoin sent the mirror its own content under the write's sequence number, and left a durable
error marker on the primary. The primary's disk then went back to a time between the write and the damage, and the controller had no later position for it.
Both members now had the same sequence number with different contents, and paired. Reads return the write until a failover, and the earlier content after it.

**Status.** The bug is open, and no fix has been tried. The peer would have to store which of its writes were replaced and compare that when it pairs, which changes
the replication protocol and the replica's record. No acknowledged write is lost, and the next write to the block ends the difference.

**Tests.** `ReplacedWriteTest.IsExpectedToDifferBetweenTheMembersAfterAnUnnoticedRollback` is the expected failure. `ReplacedWriteTest.HasOneContentAfterACrash` is the same sequence without the old disk.
