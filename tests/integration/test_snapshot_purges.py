"""Snapshots, reverts and fetches get the space that deleted volumes hold, if that is enough."""

import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from harness import KIB, MIB, connect_nbd, generate_data, read_range, wait_until, write_range
from harness.placement import disable_optional_copies, limit_placement
from harness.retrying_api import RetryingApi
from test_purges import REPORT_SECONDS, list_deleted_names

VOLUMES = "/v1/zones/a/volumes"


def is_accepted(api, path, body=None):
    """False only if the request is refused for lack of space."""
    response = api.send("POST", path, body)
    assert response.status < 300 or "space" in response.body["error"]["cause"], response.body
    return response.status < 300


def test_snapshot_fetch_purges_deleted_volumes(start_cluster):
    size = 8 * MIB
    cluster = start_cluster(servers_per_zone=3, server_capacity="64MiB")
    api = RetryingApi.load(cluster.config_path)
    disable_optional_copies(cluster)
    with limit_placement(cluster, ["a-server-1", "a-server-2"]):
        cluster.create_volume("db", size)
    for number in (1, 2):
        with limit_placement(cluster, [f"a-server-{number}", "a-server-3"]):
            cluster.create_volume(f"deleted-{number}", 20 * MIB)
    handle = connect_nbd(cluster.attach_volume("db"))
    for index in range(3):
        write_range(handle, generate_data(size, index))
        api.call("POST", f"{VOLUMES}/db/snapshots", {"name": f"day-{index}"})
    write_range(handle, generate_data(size, 3))
    for number in (1, 2):
        api.call("DELETE", f"{VOLUMES}/deleted-{number}")
    cluster.kill_processes("a-server-1")
    write_range(handle, generate_data(4 * KIB), timeout_seconds=120)
    wait_until(lambda: "a-server-1" not in map(cluster.get_volume("db").get, ("primary", "mirror")),
               "the volume is re-mirrored", 60)

    def are_snapshots_healthy():
        snapshots = api.call("GET", f"{VOLUMES}/db/snapshots")["snapshots"]
        return {snapshot["health"] for snapshot in snapshots} == {"healthy"}

    wait_until(are_snapshots_healthy, "all snapshots have two copies", 8)


def write_two_snapshots(cluster, api):
    """A revert to the first then needs 15 MiB."""
    handle = connect_nbd(cluster.attach_volume("db"))
    for name, size in (("first", MIB), ("second", 16 * MIB)):
        write_range(handle, generate_data(size, size))
        api.call("POST", f"{VOLUMES}/db/snapshots", {"name": name})
    handle.shutdown()
    cluster.cli.run("volume", "detach", "db")


@pytest.mark.parametrize("segment_size, shard_count", [(0, 1), (8 * MIB, 1), (8 * MIB, 2)])
def test_revert_purges_a_deleted_volume(start_cluster, segment_size, shard_count):
    cluster = start_cluster(servers_per_zone=2, server_capacity="128MiB", shards=shard_count)
    api = RetryingApi.load(cluster.config_path)
    api.call("POST", VOLUMES,
             {"name": "db", "size_bytes": 16 * MIB, "segment_size_bytes": segment_size})
    cluster.create_volume("deleted", 101 * MIB)
    cluster.create_volume("newer", MIB)
    write_two_snapshots(cluster, api)
    for name in ("deleted", "newer"):
        api.call("DELETE", f"{VOLUMES}/{name}")
    assert is_accepted(api, f"{VOLUMES}/db/snapshots/first/revert")
    assert list_deleted_names(cluster) == {"newer"}
    content = read_range(connect_nbd(cluster.attach_volume("db")), 16 * MIB)
    assert content == generate_data(MIB, MIB) + bytes(15 * MIB)


@pytest.mark.parametrize("deleted_size, live_size", [(MIB, 100 * MIB), (3 * MIB, 103 * MIB)])
def test_revert_of_segments_that_fit_only_separately_changes_nothing(
        start_cluster, deleted_size, live_size):
    """The disk has 10 or 5 MiB unreserved. The deleted volume is enough for one segment only."""
    cluster = start_cluster(servers_per_zone=2, server_capacity="128MiB", shards=2)
    api = RetryingApi.load(cluster.config_path)
    api.call("POST", VOLUMES, {"name": "db", "size_bytes": 16 * MIB, "segment_size_bytes": 8 * MIB})
    cluster.create_volume("live", live_size - 4 * MIB)
    cluster.create_volume("deleted", deleted_size)
    write_two_snapshots(cluster, api)
    handle = connect_nbd(cluster.attach_volume("live"))
    write_range(handle, generate_data(4 * MIB))
    api.call("POST", f"{VOLUMES}/live/snapshots", {"name": "first"})
    write_range(handle, generate_data(4 * MIB, 1))
    api.call("DELETE", f"{VOLUMES}/deleted")
    assert not is_accepted(api, f"{VOLUMES}/db/snapshots/first/revert")
    assert list_deleted_names(cluster) == {"deleted"}
    content = read_range(connect_nbd(cluster.attach_volume("db")), 16 * MIB)
    assert content == generate_data(16 * MIB, 16 * MIB)


def start_with_oversized_revert(start_cluster):
    """28 MiB are unreserved, and a deleted volume has 12. Reverts need 48 and 20 MiB."""
    cluster = start_cluster(servers_per_zone=2, server_capacity="128MiB", shards=4)
    api = RetryingApi.load(cluster.config_path)
    for name, size, segment_size in (("large", 48 * MIB, 4 * MIB), ("small", 20 * MIB, 0)):
        api.call("POST", VOLUMES,
                 {"name": name, "size_bytes": size, "segment_size_bytes": segment_size})
        api.call("POST", f"{VOLUMES}/{name}/snapshots", {"name": "empty"})
        handle = connect_nbd(cluster.attach_volume(name))
        write_range(handle, generate_data(size))
        handle.shutdown()
        cluster.cli.run("volume", "detach", name)
        api.call("POST", f"{VOLUMES}/{name}/snapshots", {"name": "full"})
    cluster.create_volume("filler", 20 * MIB)
    cluster.create_volume("deleted", 12 * MIB)
    api.call("DELETE", f"{VOLUMES}/deleted")
    time.sleep(REPORT_SECONDS)
    return cluster, api


def test_revert_after_a_refused_one_purges_nothing(start_cluster):
    cluster, api = start_with_oversized_revert(start_cluster)
    assert not is_accepted(api, f"{VOLUMES}/large/snapshots/empty/revert")
    time.sleep(1)  # The servers learn of the refusal after the caller.
    assert is_accepted(api, f"{VOLUMES}/small/snapshots/empty/revert")
    assert list_deleted_names(cluster) == {"deleted"}


def test_repeated_refusals_of_a_revert_do_not_block_writes(start_cluster):
    cluster, api = start_with_oversized_revert(start_cluster)
    handle = connect_nbd(cluster.attach_volume("small"))
    assert not is_accepted(api, f"{VOLUMES}/large/snapshots/empty/revert")
    with ThreadPoolExecutor(1) as executor:
        write = executor.submit(write_range, handle, generate_data(16 * MIB, 1), timeout_seconds=20)
        while not wait([write], timeout=2).done:
            assert not is_accepted(api, f"{VOLUMES}/large/snapshots/empty/revert")
        write.result()


def test_revert_that_only_one_member_could_fit_purges_nothing(start_cluster):
    cluster = start_cluster(servers_per_zone=3, server_capacity="128MiB")
    api = RetryingApi.load(cluster.config_path)
    disable_optional_copies(cluster)
    with limit_placement(cluster, ["a-server-1", "a-server-2"]):
        cluster.create_volume("db", 16 * MIB)
        cluster.create_volume("live", 80 * MIB)
    for number, name in ((1, "deleted"), (2, "neighbor")):
        with limit_placement(cluster, [f"a-server-{number}", "a-server-3"]):
            cluster.create_volume(name, 22 * MIB)
    write_two_snapshots(cluster, api)
    api.call("DELETE", f"{VOLUMES}/deleted")
    assert not is_accepted(api, f"{VOLUMES}/db/snapshots/first/revert")
    time.sleep(REPORT_SECONDS)
    assert list_deleted_names(cluster) == {"deleted"}


def test_snapshot_purges_a_deleted_volume(start_cluster):
    cluster = start_cluster(servers_per_zone=2, server_capacity="256MiB")
    api = RetryingApi.load(cluster.config_path)
    cluster.create_volume("db", 32 * MIB)
    cluster.create_volume("deleted", 200 * MIB)
    handle = connect_nbd(cluster.attach_volume("db"))
    write_range(handle, generate_data(32 * MIB))
    api.call("POST", f"{VOLUMES}/db/snapshots", {"name": "first"})
    write_range(handle, generate_data(17 * MIB, 1))  # Leaves between 2% and 3% unreserved.
    api.call("DELETE", f"{VOLUMES}/deleted")
    wait_until(lambda: is_accepted(api, f"{VOLUMES}/db/snapshots", {"name": "second"}),
               "the snapshot is accepted", 5)


def test_snapshot_that_no_purge_admits_purges_nothing(start_cluster):
    cluster = start_cluster(servers_per_zone=2, server_capacity="256MiB")
    api = RetryingApi.load(cluster.config_path)
    cluster.create_volume("db", 32 * MIB)
    cluster.create_volume("live", 200 * MIB)
    cluster.create_volume("deleted", 256 * KIB)
    handle = connect_nbd(cluster.attach_volume("db"))
    write_range(handle, generate_data(32 * MIB))
    api.call("POST", f"{VOLUMES}/db/snapshots", {"name": "first"})
    write_range(handle, generate_data(17 * MIB, 1))
    api.call("DELETE", f"{VOLUMES}/deleted")
    time.sleep(REPORT_SECONDS)
    assert not is_accepted(api, f"{VOLUMES}/db/snapshots", {"name": "second"})
    assert list_deleted_names(cluster) == {"deleted"}
