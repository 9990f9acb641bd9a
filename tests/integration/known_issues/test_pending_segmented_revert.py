"""A revert of segments on two shards needs the space that a deleted volume holds."""

from harness import MIB, connect_nbd, generate_data, read_range
from harness.api import Api
from harness.known_issue import check_promise, mark_known_issue
from harness.retrying_api import RetryingApi
from test_purges import list_deleted_names
from test_snapshot_purges import VOLUMES, write_two_snapshots

# About one cluster in four shows the issue.
CLUSTER_COUNT = 30
ATTEMPT_COUNT = 6  # Each waits for 4.5 s.


def check_revert(cluster):
    api = RetryingApi.load(cluster.config_path)
    api.call("POST", VOLUMES, {"name": "db", "size_bytes": 16 * MIB, "segment_size_bytes": 8 * MIB})
    cluster.create_volume("deleted", 101 * MIB)
    cluster.create_volume("newer", MIB)
    write_two_snapshots(cluster, api)
    for name in ("deleted", "newer"):
        api.call("DELETE", f"{VOLUMES}/{name}")
    for _ in range(ATTEMPT_COUNT):
        response = Api.send(api, "POST", f"{VOLUMES}/db/snapshots/first/revert", None,
                            {"Idempotency-Key": "revert"})
        if response.status != 503:
            break
    check_promise(response.status != 503, f"the revert is still pending: {response.body}")
    assert response.status < 300, response.body
    assert list_deleted_names(cluster) == {"newer"}
    content = read_range(connect_nbd(cluster.attach_volume("db")), 16 * MIB)
    assert content == generate_data(MIB, MIB) + bytes(15 * MIB)


@mark_known_issue("A revert of segments on several shards can stay pending beside a deleted volume")
def test_revert_of_segments_on_two_shards_purges_a_deleted_volume(start_cluster):
    for _ in range(CLUSTER_COUNT):
        cluster = start_cluster(servers_per_zone=2, server_capacity="128MiB", shards=2)
        check_revert(cluster)
        cluster.stop()
