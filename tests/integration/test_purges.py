"""Deleted volumes give up their space when it is needed, and only when that helps."""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor

import nbd
import pytest

from harness import KIB, MIB, connect_nbd, generate_data, read_range, wait_until, write_range
from harness.api import Api
from harness.nbd_client import poll_command
from harness.placement import disable_optional_copies, limit_placement
from harness.retrying_api import RetryingApi
from harness.zone_load import list_servers

SERVERS = [f"a-server-{number}" for number in range(1, 5)]
VOLUMES = "/v1/zones/a/volumes"
# Servers send their space to the controller twice a second, and nothing shows its arrival.
REPORT_SECONDS = 2
RESERVED_VOLUME = {"name": "db", "segment_size_bytes": 64 * MIB, "standby": "reserved"}


def list_deleted_names(cluster):
    return {volume["name"] for volume in cluster.cli.run("volume", "list-deleted")["volumes"]}


def create_written_volume(cluster, name, size):
    cluster.create_volume(name, size)
    handle = connect_nbd(cluster.attach_volume(name))
    write_range(handle, generate_data(size))
    return handle


def delete_attached_volume(cluster, name, handle):
    handle.shutdown()
    cluster.cli.run("volume", "detach", name)
    cluster.cli.run("volume", "delete", name)


def wait_for_reports(cluster, provisioned_bytes):
    wait_until(lambda: all(server["provisioned_bytes"] >= provisioned_bytes
                           for server in list_servers(cluster).values()), "the servers report")
    time.sleep(REPORT_SECONDS)


def test_create_that_pinned_bytes_prevent_purges_nothing(start_cluster):
    cluster = start_cluster(servers_per_zone=2, server_capacity="64MiB")
    cluster.create_volume("deleted", 16 * MIB)
    handle = create_written_volume(cluster, "live", 16 * MIB)
    cluster.cli.run("snapshot", "create", "live@one")
    write_range(handle, generate_data(16 * MIB, 1))
    cluster.cli.run("volume", "delete", "deleted")
    wait_for_reports(cluster, 32 * MIB)
    cluster.cli.run_failing("volume", "create", "large", "--zone", "a", "--size", 40 * MIB)
    assert list_deleted_names(cluster) == {"deleted"}
    cluster.create_volume("fitting", 24 * MIB)
    assert list_deleted_names(cluster) == set()


def test_source_of_a_clone_is_purged_only_together_with_the_clone(start_cluster):
    cluster = start_cluster(servers_per_zone=2, server_capacity="64MiB")
    handle = create_written_volume(cluster, "source", 24 * MIB)
    cluster.cli.run("snapshot", "create", "source@one")
    cluster.cli.run("volume", "create", "clone", "--zone", "a", "--from-snapshot", "source@one")
    delete_attached_volume(cluster, "source", handle)
    wait_for_reports(cluster, 48 * MIB)
    cluster.cli.run_failing("volume", "create", "new", "--zone", "a", "--size", 24 * MIB)
    assert list_deleted_names(cluster) == {"source"}
    cluster.cli.run("volume", "delete", "clone")
    time.sleep(REPORT_SECONDS)
    cluster.create_volume("new", 56 * MIB)


@pytest.mark.parametrize("shard_count", [1, 4])
def test_creates_succeed_while_deleted_volumes_hold_the_spare_space(start_cluster, shard_count):
    cluster = start_cluster(servers_per_zone=2, server_capacity="100MiB", shards=shard_count)
    cluster.create_volume("live", 92 * MIB)
    tenant = Api.load(cluster.config_path).create_tenant("acme")

    def create_and_delete(index):
        response = tenant.send("POST", "/v1/zones/a/volumes",
                               {"name": f"volume-{index}", "size_bytes": 256 * KIB})
        if response.status == 201:
            tenant.call("DELETE", f"/v1/volumes/{response.body['id']}")
        return 201 if response.status == 201 else str(response.body)

    with ThreadPoolExecutor(4) as executor:
        assert set(executor.map(create_and_delete, range(60))) == {201}
    # The recovery reserve leaves room for 8, and each thread may have caused one purge too many.
    assert len(tenant.call("GET", "/v1/zones/a/deleted-volumes")["volumes"]) >= 4


def test_waiting_write_purges_a_deleted_volume(start_cluster):
    cluster = start_cluster(servers_per_zone=2, server_capacity="64MiB")
    for name in ("older", "newer"):
        cluster.create_volume(name, 16 * MIB)
    handle = create_written_volume(cluster, "db", 20 * MIB)
    cluster.cli.run("snapshot", "create", "db@one")
    for name in ("older", "newer"):
        cluster.cli.run("volume", "delete", name)
    data = generate_data(20 * MIB, 1)
    write_range(handle, data, timeout_seconds=20)
    assert read_range(handle, len(data)) == data
    assert list_deleted_names(cluster) == {"newer"}


@pytest.mark.parametrize("shard_count, snapshot_count", [(1, 5), (4, 0)])
def test_remirror_purges_deleted_volumes(start_cluster, shard_count, snapshot_count):
    cluster = start_cluster(servers_per_zone=4, server_capacity="64MiB", shards=shard_count)
    disable_optional_copies(cluster)
    with limit_placement(cluster, SERVERS[2:]):
        handle = create_written_volume(cluster, "deleted", 8 * MIB)
        for index in range(5 - snapshot_count):
            cluster.create_volume(f"blank-{index}", 8 * MIB)
            cluster.cli.run("volume", "delete", f"blank-{index}")
    for index in range(snapshot_count):
        cluster.cli.run("snapshot", "create", f"deleted@day-{index}")
        write_range(handle, generate_data(8 * MIB, index + 1))
    delete_attached_volume(cluster, "deleted", handle)
    with limit_placement(cluster, SERVERS[:2]):
        handle = create_written_volume(cluster, "db", 32 * MIB)
    cluster.kill_processes(cluster.get_volume("db")["mirror"])
    cookie = handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(4 * KIB)), 0)
    assert poll_command(handle, cookie, 25)


def test_create_that_its_spread_group_forbids_purges_nothing(start_cluster):
    cluster = start_cluster(servers_per_zone=3, server_capacity="64MiB")
    create = ["volume", "create", "--zone", "a", "--spread-group", "db"]
    cluster.cli.run(*create, "db-1", "--size", MIB)
    names = {f"deleted-{index}" for index in range(5)}
    for name in names:
        cluster.create_volume(name, 16 * MIB)
    for name in names:
        cluster.cli.run("volume", "delete", name)
    cluster.cli.run_failing(*create, "db-2", "--size", 48 * MIB)
    assert list_deleted_names(cluster) == names


def test_deleted_volume_yields_its_servers_to_its_spread_group(start_cluster):
    cluster = start_cluster(servers_per_zone=2, server_capacity="64MiB")
    create = ["volume", "create", "--zone", "a", "--spread-group", "db", "--size", MIB]
    cluster.cli.run(*create, "db-1")
    cluster.create_volume("other", MIB)
    for name in ("other", "db-1"):
        cluster.cli.run("volume", "delete", name)
    cluster.cli.run(*create, "db-2")
    assert list_deleted_names(cluster) == {"other"}


def test_spread_group_takes_a_volume_right_after_a_purged_one(start_cluster):
    """The purged volume may be too new for any inventory."""
    cluster = start_cluster(servers_per_zone=2)
    for index in range(3):
        name = f"db-{index}"
        cluster.cli.run("volume", "create", name, "--zone", "a", "--spread-group", "db",
                        "--size", MIB)
        cluster.cli.run("volume", "delete", name)


def test_drain_purges_only_the_deleted_volumes_that_cannot_move(start_cluster):
    cluster = start_cluster(servers_per_zone=3, server_capacity="64MiB")
    names = [f"deleted-{index}" for index in range(5)]
    for name in names:
        cluster.create_volume(name, 16 * MIB)
    for name in names:
        cluster.cli.run("volume", "delete", name)
    cluster.cli.run("server", "drain", SERVERS[0], "--zone", "a", "--no-wait")
    wait_until(lambda: list_servers(cluster)[SERVERS[0]]["provisioned_bytes"] == 0,
               "the drain has finished", 25)
    assert len(list_deleted_names(cluster)) in (2, 3)  # A fourth would fill both servers.


@pytest.mark.parametrize("deleted_name", ["blocker", "drained"])
def test_drain_does_not_wait_for_a_deleted_volume_of_a_spread_group(start_cluster, deleted_name):
    cluster = start_cluster(servers_per_zone=4, server_capacity="64MiB")
    for name, servers in (("drained", SERVERS[:2]), ("blocker", SERVERS[2:])):
        with limit_placement(cluster, servers):
            cluster.cli.run("volume", "create", name, "--zone", "a", "--spread-group", "db",
                            "--size", MIB)
    cluster.create_volume("other", MIB)
    for name in ("other", deleted_name):
        cluster.cli.run("volume", "delete", name)
    cluster.cli.run("server", "drain", SERVERS[0], "--zone", "a", "--no-wait")
    wait_until(lambda: list_servers(cluster)[SERVERS[0]]["provisioned_bytes"] == 0,
               "the drain has finished", 25)
    assert list_deleted_names(cluster) == {"other"}


@pytest.mark.parametrize("deleted_name, spread_group, absence", [
    ("blocker", "db", "restart"), ("drained", "db", "maintenance"), ("drained", None, "restart")])
def test_drain_purges_nothing_while_its_target_is_absent(
        start_cluster, deleted_name, spread_group, absence):
    """The spread group, or else a lack of space, excludes all targets but the absent one."""
    target = "a-server-5"
    cluster = start_cluster(servers_per_zone=5, server_capacity="64MiB")
    disable_optional_copies(cluster)
    options = ["--spread-group", spread_group] if spread_group else []
    size = MIB if spread_group else 40 * MIB
    for name, servers in (("drained", SERVERS[:2]), ("blocker", SERVERS[2:])):
        with limit_placement(cluster, servers):
            cluster.cli.run("volume", "create", name, "--zone", "a", "--size", size, *options)
    cluster.cli.run("volume", "delete", deleted_name)
    if absence == "restart":
        cluster.stop_processes(target)
    else:
        cluster.cli.run("server", "maintenance", target, "--zone", "a", "--restart-only")
    time.sleep(REPORT_SECONDS)
    cluster.cli.run("server", "drain", SERVERS[0], "--zone", "a", "--no-wait")
    time.sleep(2 * REPORT_SECONDS)
    assert list_deleted_names(cluster) == {deleted_name}
    if absence == "restart":
        cluster.start_processes(target)
    else:
        cluster.cli.run("server", "resume", target, "--zone", "a")
    wait_until(lambda: list_servers(cluster)[SERVERS[0]]["provisioned_bytes"] == 0,
               "the drain has finished", 60)
    assert list_deleted_names(cluster) == {deleted_name}


def create_with_standby(cluster, name, size, standby):
    return cluster.cli.run("volume", "create", name, "--zone", "a", "--size", size,
                           "--standby", standby)


def create_deleted_volumes(cluster, count, size):
    names = {f"deleted-{index}" for index in range(count)}
    for name in names:
        create_with_standby(cluster, name, size, "off")
    for name in names:
        cluster.cli.run("volume", "delete", name)
    time.sleep(REPORT_SECONDS)
    return names


def test_clone_whose_reserved_standby_cannot_fit_purges_nothing(start_cluster):
    cluster = start_cluster(servers_per_zone=3, server_capacity="512MiB")
    api = RetryingApi.load(cluster.config_path)
    with limit_placement(cluster, SERVERS[:2]):
        source = create_with_standby(cluster, "source", 16 * MIB, "off")
        cluster.cli.run("snapshot", "create", "source@one")
        names = create_deleted_volumes(cluster, 8, 50 * MIB)
    time.sleep(REPORT_SECONDS)  # The controller learns that the third server is in service.
    clone = {"name": "clone", "standby": "reserved",
             "source": {"volume_id": source["id"], "snapshot": "one"}}
    # Two replicas of this size leave the recovery reserve free, but three do not.
    assert api.send("POST", VOLUMES, {**clone, "size_bytes": 480 * MIB}).status == 507
    assert list_deleted_names(cluster) == names
    api.call("POST", VOLUMES, {**clone, "size_bytes": 400 * MIB})


def test_resize_whose_reserved_standby_cannot_fit_purges_nothing(start_cluster):
    cluster = start_cluster(servers_per_zone=3, server_capacity="512MiB")
    api = RetryingApi.load(cluster.config_path)
    create_with_standby(cluster, "db", 16 * MIB, "reserved")
    names = create_deleted_volumes(cluster, 8, 50 * MIB)
    assert api.send("PATCH", f"{VOLUMES}/db", {"size_bytes": 508 * MIB}).status == 507
    assert list_deleted_names(cluster) == names
    api.call("PATCH", f"{VOLUMES}/db", {"size_bytes": 400 * MIB})


def test_resize_waits_for_the_purges_of_other_shards(start_cluster):
    cluster = start_cluster(servers_per_zone=2, server_capacity="512MiB", shards=2)
    api = RetryingApi.load(cluster.config_path)
    for _ in range(4):  # The purges race with the resize.
        cluster.create_volume("db", 16 * MIB)
        create_deleted_volumes(cluster, 8, 50 * MIB)
        api.call("PATCH", f"{VOLUMES}/db", {"size_bytes": 375 * MIB})
        api.call("DELETE", f"{VOLUMES}/db?purge=true")
        for volume in api.call("GET", "/v1/zones/a/deleted-volumes")["volumes"]:
            api.call("DELETE", f"/v1/volumes/{volume['id']}?purge=true")


def test_resize_that_moves_both_members_succeeds_after_its_purges(start_cluster):
    cluster = start_cluster(servers_per_zone=4, server_capacity="512MiB")
    disable_optional_copies(cluster)
    with limit_placement(cluster, SERVERS[:2]):
        cluster.create_volume("db", 40 * MIB)
        cluster.create_volume("neighbor", 400 * MIB)
    with limit_placement(cluster, SERVERS[2:]):
        create_deleted_volumes(cluster, 4, 100 * MIB)
    time.sleep(REPORT_SECONDS)
    RetryingApi.load(cluster.config_path).call("PATCH", f"{VOLUMES}/db", {"size_bytes": 300 * MIB})
    volume = cluster.get_volume("db")
    assert {volume["primary"], volume["mirror"]} == set(SERVERS[2:])


def test_segments_that_fit_in_only_one_way_succeed_after_their_purges(start_cluster):
    """Each segment needs the empty server, and placement prefers servers without a segment."""
    cluster = start_cluster(servers_per_zone=4, server_capacity="256MiB")
    disable_optional_copies(cluster)
    for index, pair in enumerate(itertools.combinations(SERVERS[1:], 2)):
        with limit_placement(cluster, list(pair)):
            cluster.create_volume(f"live-{index}", 75 * MIB)
            cluster.create_volume(f"deleted-{index}", 25 * MIB)
    for index in range(3):
        cluster.cli.run("volume", "delete", f"deleted-{index}")
    time.sleep(REPORT_SECONDS)
    RetryingApi.load(cluster.config_path).call(
        "POST", VOLUMES, {"name": "db", "size_bytes": 192 * MIB, "segment_size_bytes": 64 * MIB})


def test_resize_whose_snapshots_fit_on_no_server_purges_nothing(start_cluster):
    cluster = start_cluster(servers_per_zone=4, server_capacity="128MiB", shards=1)
    api = RetryingApi.load(cluster.config_path)
    disable_optional_copies(cluster)
    with limit_placement(cluster, SERVERS[:2]):
        handle = create_written_volume(cluster, "db", 40 * MIB)
        cluster.create_volume("neighbor", 24 * MIB)
    cluster.cli.run("snapshot", "create", "db@one")
    write_range(handle, generate_data(40 * MIB, 1))
    names = create_deleted_volumes(cluster, 1, 100 * MIB)
    time.sleep(REPORT_SECONDS)
    error = cluster.cli.run_failing("volume", "resize", "db", "--size", 100 * MIB)
    assert list_deleted_names(cluster) == names
    assert "is moving" not in str(error)
    api.call("PATCH", f"{VOLUMES}/db", {"size_bytes": 72 * MIB})


def test_clone_of_a_trimmed_source_that_cannot_fit_purges_nothing(start_cluster):
    cluster = start_cluster(servers_per_zone=4, server_capacity="128MiB", shards=1)
    disable_optional_copies(cluster)
    with limit_placement(cluster, SERVERS[2:]):
        cluster.create_volume("live", 32 * MIB)
        names = create_deleted_volumes(cluster, 1, 80 * MIB)
    handle = create_written_volume(cluster, "source", 56 * MIB)
    cluster.cli.run("snapshot", "create", "source@one")
    for offset in range(0, 56 * MIB, MIB):
        assert poll_command(handle, handle.aio_trim(MIB, offset), 10)
    time.sleep(4 * REPORT_SECONDS)  # The stored bytes are reported less often than the space.
    clone = {"name": "clone", "size_bytes": 56 * MIB,
             "source": {"volume_id": cluster.get_volume("source")["id"], "snapshot": "one"}}
    status = RetryingApi.load(cluster.config_path).send("POST", VOLUMES, clone).status
    assert (status, list_deleted_names(cluster)) == (507, names)


def start_zone_with_one_empty_server(start_cluster):
    """After purges, three segments of RESERVED_VOLUME fit only if each uses the first server."""
    cluster = start_cluster(servers_per_zone=4, server_capacity="256MiB")
    api = RetryingApi.load(cluster.config_path)
    disable_optional_copies(cluster)
    for index, pair in enumerate(itertools.combinations(SERVERS[1:], 2)):
        with limit_placement(cluster, list(pair)):
            cluster.create_volume(f"live-{index}", 40 * MIB)
            cluster.create_volume(f"deleted-{index}", 60 * MIB)
    for index in range(3):
        cluster.cli.run("volume", "delete", f"deleted-{index}")
    time.sleep(REPORT_SECONDS)
    return cluster, api


def test_segments_with_reserved_standbys_purge_only_if_a_layout_fits(start_cluster):
    cluster, api = start_zone_with_one_empty_server(start_cluster)
    # The zone has room for the total, but only the first server has room for both segments.
    volume = {**RESERVED_VOLUME, "size_bytes": 192 * MIB, "segment_size_bytes": 128 * MIB}
    assert api.send("POST", VOLUMES, volume).status == 507
    assert len(list_deleted_names(cluster)) == 3
    api.call("POST", VOLUMES, {**RESERVED_VOLUME, "size_bytes": 128 * MIB})


def test_segments_with_reserved_standbys_purge_if_one_layout_fits(start_cluster):
    _, api = start_zone_with_one_empty_server(start_cluster)
    api.call("POST", VOLUMES, {**RESERVED_VOLUME, "size_bytes": 192 * MIB})


def test_segments_fit_if_each_needs_the_server_with_the_least_free_space(start_cluster):
    """After the purge, the first server has room for four segments, and three others for one."""
    cluster = start_cluster(servers_per_zone=5, server_capacity="256MiB")
    api = RetryingApi.load(cluster.config_path)
    disable_optional_copies(cluster)
    for index, pair in enumerate(itertools.combinations(SERVERS[1:], 2)):
        with limit_placement(cluster, list(pair)):
            cluster.create_volume(f"live-{index}", 66 * MIB)
    with limit_placement(cluster, [SERVERS[0], "a-server-5"]):
        cluster.create_volume("deleted", 200 * MIB)
    cluster.cli.run("volume", "delete", "deleted")
    with limit_placement(cluster, SERVERS):
        time.sleep(REPORT_SECONDS)
        api.call("POST", VOLUMES,
                 {"name": "db", "size_bytes": 192 * MIB, "segment_size_bytes": 64 * MIB})


def start_zone_with_one_clone_layout(start_cluster):
    """The holders are full. Each segment needs the third server, and one of the other three."""
    cluster = start_cluster(servers_per_zone=6, server_capacity="256MiB")
    api = RetryingApi.load(cluster.config_path)
    disable_optional_copies(cluster)
    servers = [f"a-server-{number}" for number in range(1, 7)]
    with limit_placement(cluster, servers[:2]):
        source = api.call("POST", VOLUMES, {"name": "source", "size_bytes": 192 * MIB,
                                            "segment_size_bytes": 64 * MIB})
        cluster.create_volume("near", 8 * MIB)
    for index, pair in enumerate(itertools.combinations(servers[3:], 2)):
        with limit_placement(cluster, list(pair)):
            cluster.create_volume(f"live-{index}", 66 * MIB)
    for index, server in enumerate(servers[3:]):
        with limit_placement(cluster, [servers[2], server]):
            cluster.create_volume(f"deleted-{index}", 66 * MIB)
    cluster.cli.run("snapshot", "create", "source@one")
    for index in range(3):
        cluster.cli.run("volume", "delete", f"deleted-{index}")
    time.sleep(REPORT_SECONDS)
    return api, {"name": "clone", "size_bytes": 192 * MIB,
                 "source": {"volume_id": source["id"], "snapshot": "one"}}


def test_clone_with_segments_and_a_slow_fetch_does_not_purge_and_then_fail(start_cluster):
    cluster = start_cluster(servers_per_zone=4, server_capacity="256MiB")
    api = RetryingApi.load(cluster.config_path)
    disable_optional_copies(cluster)
    with limit_placement(cluster, SERVERS[:2]):
        source = api.call("POST", VOLUMES, {"name": "source", "size_bytes": 128 * MIB,
                                            "segment_size_bytes": 64 * MIB})
    handle = connect_nbd(cluster.attach_volume("source"))
    write_range(handle, generate_data(128 * MIB))
    handle.shutdown()
    cluster.cli.run("volume", "detach", "source")
    cluster.cli.run("snapshot", "create", "source@one")
    volumes = [("deleted-0", (3, 2), 48), ("deleted-1", (2, 3), 79), ("live-0", (0, 2), 32),
               ("live-1", (2, 3), 67), ("live-2", (1, 3), 27), ("deleted-2", (0, 3), 24),
               ("deleted-3", (0, 1), 48), ("live-3", (1, 2), 19), ("live-4", (1, 0), 13)]
    for name, indexes, size_mib in volumes:
        with limit_placement(cluster, [SERVERS[index] for index in indexes]):
            cluster.create_volume(name, size_mib * MIB)
    for index in range(4):
        cluster.cli.run("volume", "delete", f"deleted-{index}")
    time.sleep(REPORT_SECONDS)
    cluster.set_budget("40MiB/s")
    response = api.send("POST", VOLUMES, {"name": "clone", "size_bytes": 128 * MIB,
                                          "source": {"volume_id": source["id"], "snapshot": "one"}})
    assert response.status < 300 or len(list_deleted_names(cluster)) == 4, response.body


def test_clone_with_a_fetch_near_the_reserve_does_not_purge_and_then_fail(start_cluster):
    cluster = start_cluster(servers_per_zone=10, server_capacity="128MiB")
    api = RetryingApi.load(cluster.config_path)
    disable_optional_copies(cluster)
    for index in range(3):  # Six full servers raise the zone's reserve.
        cluster.create_volume(f"filler-{index}", 127 * MIB)
    time.sleep(REPORT_SECONDS)
    empty_servers = [server["name"]
                     for server in cluster.cli.run("server", "list", "--zone", "a")["servers"]
                     if server["provisioned_bytes"] == 0]
    assert len(empty_servers) == 4
    with limit_placement(cluster, empty_servers[:2]):
        source = api.call("POST", VOLUMES, {"name": "source", "size_bytes": 32 * MIB})
    handle = connect_nbd(cluster.attach_volume("source"))
    write_range(handle, generate_data(32 * MIB))
    handle.shutdown()
    cluster.cli.run("volume", "detach", "source")
    cluster.cli.run("snapshot", "create", "source@one")
    volumes = [("live-0", (0, 1), 44), ("live-1", (1, 2), 24), ("live-2", (1, 3), 15),
               ("live-3", (2, 3), 36), ("live-4", (0, 3), 10), ("deleted", (2, 3), 40)]
    for name, indexes, size_mib in volumes:
        with limit_placement(cluster, [empty_servers[index] for index in indexes]):
            cluster.create_volume(name, size_mib * MIB)
    cluster.cli.run("volume", "delete", "deleted")
    time.sleep(REPORT_SECONDS)
    response = api.send("POST", VOLUMES, {"name": "clone", "size_bytes": 32 * MIB,
                                          "source": {"volume_id": source["id"], "snapshot": "one"}})
    assert response.status < 300 or len(list_deleted_names(cluster)) == 1, response.body


@pytest.mark.parametrize("needs_fetch", [False, True])
def test_clone_with_segments_succeeds_after_its_purges(start_cluster, needs_fetch):
    cluster = start_cluster(servers_per_zone=4, server_capacity="512MiB")
    api = RetryingApi.load(cluster.config_path)
    disable_optional_copies(cluster)
    with limit_placement(cluster, SERVERS[:2]):
        source = api.call("POST", VOLUMES, {"name": "source", "size_bytes": 192 * MIB,
                                            "segment_size_bytes": 64 * MIB})
        cluster.create_volume("near", 280 * MIB)
    with limit_placement(cluster, SERVERS[2:]):
        cluster.create_volume("far", 460 * MIB)
    cluster.cli.run("snapshot", "create", "source@one")
    cluster.cli.run("volume", "delete", "far" if needs_fetch else "near")
    time.sleep(REPORT_SECONDS)
    api.call("POST", VOLUMES, {"name": "clone", "size_bytes": 192 * MIB,
                               "source": {"volume_id": source["id"], "snapshot": "one"}})


def test_concurrent_creates_of_a_spread_group_purge_only_for_the_one_that_fits(start_cluster):
    cluster = start_cluster(servers_per_zone=2, server_capacity="128MiB")
    api = RetryingApi.load(cluster.config_path)
    create_deleted_volumes(cluster, 7, 16 * MIB)

    def create_member(index):
        body = {"name": f"db-{index}", "size_bytes": 16 * MIB, "spread_group": "db"}
        return api.send("POST", VOLUMES, body).status

    with ThreadPoolExecutor(6) as executor:
        assert sorted(executor.map(create_member, range(6))) == [201] + [507] * 5
    assert len(list_deleted_names(cluster)) == 6


def test_remirror_that_is_making_room_purges_deleted_volumes(start_cluster):
    cluster = start_cluster(servers_per_zone=6, server_capacity="128MiB", shards=1)
    disable_optional_copies(cluster)
    with limit_placement(cluster, SERVERS[:2]):
        cluster.create_volume("db", 120 * MIB)
    with limit_placement(cluster, ["a-server-5", "a-server-6"]):  # They can take the small volumes.
        cluster.create_volume("live", 64 * MIB)
    names = [f"small-{index}" for index in range(3)]
    with limit_placement(cluster, SERVERS[2:]):
        for name in names:
            create_written_volume(cluster, name, 16 * MIB).shutdown()
            cluster.cli.run("volume", "detach", name)
    # The moves then take at least 48 s.
    cluster.cli.run("recovery", "set-budget", "1MiB/s", "--zone", "a")
    handle = connect_nbd(cluster.attach_volume("db"))
    write_range(handle, generate_data(4 * KIB))
    time.sleep(REPORT_SECONDS)
    mirror = cluster.get_volume("db")["mirror"]
    cluster.kill_processes(mirror)  # A waiting writer would get a disk without room for the size.
    wait_until(lambda: "making_room" in str(cluster.cli.run("volume", "explain", "db")),
               "placement clears a server", 60)
    for name in names:
        cluster.cli.run("volume", "delete", name)
    cluster.wait_for_health("db", excluded_server=mirror, timeout_seconds=10)


def test_server_list_includes_what_snapshots_pin(start_cluster):
    cluster = start_cluster(servers_per_zone=2, server_capacity="64MiB")
    handle = create_written_volume(cluster, "db", 8 * MIB)
    cluster.cli.run("snapshot", "create", "db@one")
    write_range(handle, generate_data(8 * MIB, 1))
    wait_until(lambda: all(server["provisioned_bytes"] == 16 * MIB
                           for server in list_servers(cluster).values()), "16 MiB are provisioned")
