# No standby could exceed one shard's part of a disk

**Found by** a tester of the core. With four shards, a volume of 24 MiB got no standby on an empty server of 80 MiB. So the largest volumes, which stall longest, had none.

**Cause.** Placement compared each shard's standbys with that shard's equal part of the disk's free space.

**Fix.** It compares the standbys of all shards with the whole disk. If they exceed it, only the shards above their part evict.

**Cost.** Such volumes now get standbys, within the standbys' bandwidth.

**Test.** `test_standby_takes_the_space_of_other_shards`.
