"""Snapshots, reverts, clones and moves are refused if they do not fit, and only then."""

import contextlib
from dataclasses import replace

from harness import (MIB, connect_nbd, generate_data, poll_command, read_range, wait_until,
                     write_range)
from harness.api import Api
from harness.placement import disable_optional_copies, limit_placement
from harness.retrying_api import RetryingApi
from harness.zone_load import list_servers

VOLUMES = "/v1/zones/a/volumes"
FIRST_PAIR = ["a-server-1", "a-server-2"]
SECOND_PAIR = ["a-server-3", "a-server-4"]


def send_clone_request(api, source, name):
    return api.send("POST", VOLUMES, {"name": name, "size_bytes": source["size_bytes"],
                                      "source": {"volume_id": source["id"], "snapshot": "one"}})


def check_has_space(response):
    assert response.status < 300, response.body


def test_revert_of_a_trimmed_volume_needs_no_space(start_cluster):
    cluster = start_cluster(servers_per_zone=2, server_capacity="64MiB")
    api = RetryingApi.load(cluster.config_path)
    cluster.create_volume("db", 40 * MIB)
    handle = connect_nbd(cluster.attach_volume("db"))
    write_range(handle, generate_data(MIB))
    api.call("POST", f"{VOLUMES}/db/snapshots", {"name": "one"})
    write_range(handle, generate_data(39 * MIB), MIB)
    assert poll_command(handle, handle.aio_trim(40 * MIB, 0), 60)
    handle.shutdown()
    cluster.cli.run("volume", "detach", "db")
    check_has_space(api.send("POST", f"{VOLUMES}/db/snapshots/one/revert"))


def test_deleted_snapshots_with_clones_leave_room_for_a_snapshot(start_cluster):
    cluster = start_cluster(servers_per_zone=2, server_capacity="2GiB")
    api = replace(RetryingApi.load(cluster.config_path), validates_responses=False)
    volume = cluster.create_volume("db", MIB)
    handle = connect_nbd(cluster.attach_volume("db"))
    for index in range(257):
        if index % 64 == 0:
            write_range(handle, generate_data(4096, index))
        check_has_space(api.send("POST", f"{VOLUMES}/db/snapshots", {"name": "one"}))
        check_has_space(send_clone_request(api, volume, f"clone-{index}"))
        api.call("DELETE", f"{VOLUMES}/db/snapshots/one")
    cluster.kill_processes(*FIRST_PAIR)
    cluster.start_processes(*FIRST_PAIR)
    for index in (0, 64, 255, 256):
        cluster.wait_for_health(f"clone-{index}")
        clone_handle = connect_nbd(cluster.attach_volume(f"clone-{index}"))
        assert read_range(clone_handle, 4096) == generate_data(4096, index - index % 64)


def test_clone_fits_after_a_cancelled_resize(start_cluster):
    cluster = start_cluster(server_capacity="1GiB")
    api = RetryingApi.load(cluster.config_path)
    disable_optional_copies(cluster)
    with limit_placement(cluster, FIRST_PAIR):
        volume = api.call("POST", VOLUMES,
                          {"name": "db", "size_bytes": MIB, "segment_size_bytes": 600 * MIB})
    with limit_placement(cluster, SECOND_PAIR):
        cluster.create_volume("filler", 300 * MIB)

    def try_resize():
        response = Api.send(api, "PATCH", f"{VOLUMES}/db", {"size_bytes": 1200 * MIB})
        assert response.status >= 400, response.body
        return response.error_code in ("pending", "zone_full") and response.error_code

    def start_pending_resize():
        """Fails if placement notices the pause before it places the second segment."""
        cluster.resume_processes(*SECOND_PAIR)
        wait_until(lambda: all(server["is_up"] for server in list_servers(cluster).values()),
                   "all servers are up", 60)
        cluster.pause_processes(*SECOND_PAIR)
        return wait_until(try_resize, "the resize is pending or refused", 60) == "pending"

    wait_until(start_pending_resize, "the resize is pending", 120)
    api.call("POST", f"{VOLUMES}/db/snapshots", {"name": "one"})
    api.call("PATCH", f"{VOLUMES}/db", {"size_bytes": MIB})
    check_has_space(send_clone_request(api, volume, "clone"))  # No other server can take it.
    cluster.resume_processes(*SECOND_PAIR)


def test_large_blank_volume_is_cloned_onto_empty_servers(start_cluster):
    cluster = start_cluster(server_capacity="128MiB")
    api = RetryingApi.load(cluster.config_path)
    disable_optional_copies(cluster)
    volume = cluster.create_volume("db", 80 * MIB)
    write_range(connect_nbd(cluster.attach_volume("db")), generate_data(MIB))
    api.call("POST", f"{VOLUMES}/db/snapshots", {"name": "one"})
    check_has_space(send_clone_request(api, volume, "clone"))
    assert read_range(connect_nbd(cluster.attach_volume("clone")), 2 * MIB) == (
        generate_data(MIB) + bytes(MIB))


def test_drain_keeps_the_snapshot_of_a_clone_healthy(start_cluster):
    size = 32 * MIB
    cluster = start_cluster(server_capacity="128MiB")
    api = RetryingApi.load(cluster.config_path)
    disable_optional_copies(cluster)
    with limit_placement(cluster, SECOND_PAIR):
        cluster.create_volume("filler", 75 * MIB)  # Leaves room for the clone alone.
    with limit_placement(cluster, FIRST_PAIR):
        image = cluster.create_volume("image", size)
        write_range(connect_nbd(cluster.attach_volume("image")), generate_data(size))
        api.call("POST", f"{VOLUMES}/image/snapshots", {"name": "one"})
        assert send_clone_request(api, image, "db").status < 300
    cluster.cli.run("volume", "detach", "image", "--force")
    api.call("DELETE", f"{VOLUMES}/image?purge=true")
    api.call("POST", f"{VOLUMES}/db/snapshots", {"name": "one"})
    write_range(connect_nbd(cluster.attach_volume("db")), generate_data(size, 1))
    cluster.cli.run("server", "drain", FIRST_PAIR[0], "--zone", "a", "--no-wait")

    def get_snapshot_health():
        return api.call("GET", f"{VOLUMES}/db/snapshots")["snapshots"][0]["health"]

    def has_moved():
        volume = cluster.get_volume("db")
        return FIRST_PAIR[0] not in (volume["primary"], volume["mirror"])

    with contextlib.suppress(TimeoutError):  # The drain should wait for space.
        wait_until(has_moved, "the clone has moved", 10)
    wait_until(lambda: get_snapshot_health() == "healthy", "the snapshot is healthy", 5)
    assert not has_moved(), "the clone is on a server that cannot hold its snapshot"
    api.call("DELETE", f"{VOLUMES}/filler?purge=true")
    wait_until(has_moved, "the clone has moved", 60)
    wait_until(lambda: get_snapshot_health() == "healthy", "the snapshot is healthy", 30)


def test_pending_snapshot_is_the_newest_and_is_not_called_missing(cluster, tmp_path):
    cluster.set_budget("0")  # The mirror stays a member.
    volume = cluster.create_volume("db", MIB)
    earlier = cluster.cli.run("snapshot", "create", "a/db@earlier")
    cluster.stop_processes(volume["mirror"])
    assert "is recorded" in cluster.cli.run_failing(
        "snapshot", "create", "a/db@later", "--retries", 0)
    later = cluster.cli.run("snapshot", "list", "a/db")["snapshots"][-1]
    assert (later["name"], later["health"], later["size_bytes"]) == ("later", "pending", MIB)
    assert later["created_at"] >= earlier["created_at"]
    for command in (("backup", "create", "a/db@later", "--to", f"file://{tmp_path}"),
                    ("volume", "revert", "a/db@later"),
                    ("volume", "create", "clone", "--zone", "a", "--from-snapshot", "a/db@later")):
        assert "snapshot later is pending" in cluster.cli.run_failing(*command)
