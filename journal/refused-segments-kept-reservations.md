# A refused volume with segments reserved the zone's free space

**Found by** a tester of the control plane. One tenant's create or resize beyond the zone's size made other tenants' creates fail with `zone_full` for 5 s.

**Cause.** All segments were placed at once. Those that fitted kept their reservations until they expired.

**Fix.** The controller sends `ReleaseSpace` for the pairs that were placed, before it replies. That alone would still fill the zone for the duration of each call, and evict standbys. So the first new segment is placed alone, and requires the zone to have room for all.

**Cost.** One more round trip for a create with segments. A placement process of an earlier release ignores both.

**Tests.** `test_refused_segments_leave_the_space_to_another_tenant` and `test_segments_that_lack_a_second_server_release_their_reservations` in `test_tenant_isolation.py`.
