# A clearing chose a replica that could move nowhere

**Found by** the simulator's scale `aged_pools`, in 2 of its first 650 seeds.

**How it showed.** A re-mirror waited with `making_room` for good, while one server had plenty of free space and nothing moved.

**Cause.** A replica counted as movable if it fitted into the zone's average free space. If all of that was in the rack of its peer, its move found no target, and the next clearing chose the same replica.

**Fix.** A replica must also fit on one of the 32 emptiest disks outside its peer's rack.

**Cost.** None.

**Test.** `test_volume_whose_peer_has_all_free_space_is_passed_over`, which has one shard on each server.
