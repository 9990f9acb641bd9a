# A re-mirror waited although moves could make room on a disk with several shards

**Found by** the simulator's scale `aged_pools`, and reproduced on a cluster of five servers with four shards each.

**How it showed.** A large volume lost a member, and no disk had room for it until smaller volumes moved away. It waited with `no_space` or `making_room` for good, and its writes with it. In the simulator, replicas also moved from one shard of a disk to another.

**Cause.** Placement cleared one node, while space belongs to the whole pool. It considered only that shard's replicas, took a shard of the same disk as their target, which frees nothing, and let the other shards accept new replicas meanwhile. The gathering of spare space had the same mistakes. It also compared sizes with one shard's share of a typical disk's free space.

**Fix.** A clearing and kept spare space cover all shards of a pool. The replicas of all of them may move, and only to other disks.

**Cost.** A disk that is being cleared accepts no new replica on any shard.

**Test.** `test_volumes_of_all_shards_of_a_disk_move_to_make_room`. Without the fix, its write still waited after 45 s. The gathering has no test of its own with a pool.
