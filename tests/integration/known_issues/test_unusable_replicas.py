"""Volumes that wait although the zone has all of their data."""

from harness.known_issue import check_promise, mark_known_issue
from test_disk_faults import BLOCK_SIZE
from test_log_damage import try_read_after_damage


@mark_known_issue("A destroyed last log batch stops the volumes that have no part in it")
def test_destroyed_batch_of_another_volume_stops_no_read(start_cluster):
    check_promise(try_read_after_damage(start_cluster, BLOCK_SIZE - 32), "no reply within 10 s")
