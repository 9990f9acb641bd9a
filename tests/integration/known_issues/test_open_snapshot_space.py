"""A volume without snapshots can take one."""

from dataclasses import replace

from harness import MIB
from harness.known_issue import check_promise, mark_known_issue
from harness.retrying_api import RetryingApi
from test_snapshot_refusals import VOLUMES, send_clone_request


@mark_known_issue("A volume refuses snapshots once 255 of its deleted snapshots have clones")
def test_deleted_snapshots_with_clones_leave_room_for_a_snapshot(start_cluster):
    cluster = start_cluster(servers_per_zone=2, server_capacity="2GiB")
    api = replace(RetryingApi.load(cluster.config_path), validates_responses=False)
    volume = cluster.create_volume("db", MIB)
    for index in range(257):
        response = api.send("POST", f"{VOLUMES}/db/snapshots", {"name": "one"})
        check_promise("deleted ones that have clones" not in str(response.body),
                      f"refused with {response.body}")
        assert response.status < 300, response.body
        assert send_clone_request(api, volume, f"clone-{index}").status < 300
        api.call("DELETE", f"{VOLUMES}/db/snapshots/one")
