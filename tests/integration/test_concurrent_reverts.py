"""A revert gets the space that it has purged, also beside another revert."""

from concurrent.futures import ThreadPoolExecutor

from harness import MIB, connect_nbd, generate_data, wait_until, write_range
from harness.api import Api
from harness.retrying_api import RetryingApi
from test_purges import list_deleted_names, wait_for_reports
from test_snapshot_purges import VOLUMES

# The second revert has 1.5 s until the first one is retried, which a busy machine can miss.
CLUSTER_COUNT = 6


def check_reverts(cluster):
    """14 MiB are unreserved, and a deleted volume has 4. The reverts need 16 and 12 MiB."""
    api = RetryingApi.load(cluster.config_path)
    for name, size in (("first", 16 * MIB), ("second", 12 * MIB)):
        cluster.create_volume(name, size)
        api.call("POST", f"{VOLUMES}/{name}/snapshots", {"name": "empty"})
        handle = connect_nbd(cluster.attach_volume(name))
        write_range(handle, generate_data(size))
        handle.shutdown()
        cluster.cli.run("volume", "detach", name)
        api.call("POST", f"{VOLUMES}/{name}/snapshots", {"name": "full"})
    cluster.create_volume("filler", 82 * MIB)
    cluster.create_volume("deleted", 4 * MIB)
    api.call("DELETE", f"{VOLUMES}/deleted")
    wait_for_reports(cluster, 114 * MIB)

    def revert_volume(name):
        return Api.send(RetryingApi.load(cluster.config_path), "POST",
                        f"{VOLUMES}/{name}/snapshots/empty/revert", None, {"Idempotency-Key": name})

    with ThreadPoolExecutor(1) as executor:
        first_revert = executor.submit(revert_volume, "first")
        wait_until(lambda: not list_deleted_names(cluster), "the first revert has purged")
        is_second_reverted = revert_volume("second").status < 300
        response = first_revert.result(timeout=60)
    assert response.status < 300 or not is_second_reverted, (
        f"the revert has purged a volume and did not complete: {response.body}")


def test_revert_gets_the_space_that_it_has_purged(start_cluster):
    for _ in range(CLUSTER_COUNT):
        cluster = start_cluster(servers_per_zone=2, server_capacity="128MiB", shards=1)
        check_reverts(cluster)
        cluster.stop()
