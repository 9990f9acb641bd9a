# A create with segments was refused although purges would have made room

**Found by** a reading of the code, as the cost of [an earlier fix](purges-for-segments-and-spread-groups.md).

**How it showed.** A volume of three segments with reserved standbys fitted only if each segment used the one empty server. It got 507, and nothing was purged. So did a clone whose segments had to fetch their snapshot.

**Cause.** A request to placement could name neither a standby's disk nor the disks of a fetch, so the controller purged only if every choice fitted. Reading showed two more causes. The selector took the disks with the most free space first, which can use up the racks that the last segments need. It also charged the origin to a member that already held it, if the other member had to fetch it.

**Fix.** From feature level 3, the plan names the disks of the standbys, and placement keeps to them. If the selector's first pass fails, a second takes the racks with room for the most replicas first.

**Failed attempt.** The plan also named the disks of the fetches, where no purge allowed every choice. That [purged volumes and then failed](clone-purged-and-was-refused.md), and was undone. The refusal of such a clone remains a known issue.

**Cost.** A create that needs the named standbys takes 1.5 s longer. A refused create with segments runs the selector twice. Below feature level 3 the refusal remains, because an earlier placement service would ignore the names. The selector is a heuristic if the replicas differ in size, and a fetch counts with an upper bound of its data.

**Tests.** In `test_purges.py`: `test_segments_with_reserved_standbys_purge_if_one_layout_fits`, which was an expected failure and `test_segments_fit_if_each_needs_the_server_with_the_least_free_space`. The test that a refusal purges nothing had asserted this very refusal. It now asks for the same total in segments of 128 and 64 MiB, which fit in no layout. `test_clone_with_segments_and_a_fetch_purges_if_one_layout_fits` is the expected failure for what remains.

`SegmentLayoutTest.CreateThatFitsOneLayoutIsExpectedToBeRefusedAtLevel2` is the expected failure below feature level 3.

**A second regression.** The attempt also charged the origin only to a disk that lacked it. A tester showed that placement stages it on two disks, so a clone near the zone's
reserve purged a volume and was then refused. Both members are charged again (`test_clone_with_a_fetch_near_the_reserve_does_not_purge_and_then_fail`).
