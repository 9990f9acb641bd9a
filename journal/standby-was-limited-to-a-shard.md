# No standby could exceed one shard's part of a disk

**Found by** a tester of the core. With four shards, a volume of 24 MiB got no standby on an empty server of 80 MiB. So the largest volumes, which stall longest, had none.

**Cause.** Placement compared each shard's standbys with that shard's equal part of the disk's free space.

**Fix.** A shard's standbys may also use the free space that the other shards' standbys leave. If they exceed it, only the shards above their part evict.

**A bug in the first fix.** A second tester saw an idle zone copy and evict a standby without end, in three of five runs. The first fix also counted what the other shards' members had reserved and not written,
which the pool does not lend. That cause was found by reading and shown in a unit test; four more runs of the tester's script did not show the loop even without the correction.

**Cost.** Such volumes now get standbys, within the standbys' bandwidth.

**Tests.** `test_standby_takes_the_space_of_other_shards` and `SchedulerTest.StandbysDoNotUseWhatAnotherShardsMembersHaveReserved`.
