"""Only a write that lacks space on a whole disk waits for it, and it delays no other request."""

import time

import nbd

from harness import KIB, MIB, connect_nbd, generate_data, read_range, wait_until, write_range
from harness.nbd_client import poll_command
from harness.placement import disable_optional_copies, limit_placement
from harness.zone_load import list_servers
from test_activity import list_events
from test_kept_copies import list_kept_copies
from test_kept_copy_targets import keep_copies_on_all_other_servers

BLOCK = generate_data(4 * KIB)


def create_snapshotted_volume(cluster, size):
    cluster.create_volume("db", size)
    handle = connect_nbd(cluster.attach_volume("db"))
    for offset in range(0, size, 256 * KIB):
        write_range(handle, BLOCK, offset)
    cluster.cli.run("snapshot", "create", "db@one")
    return handle


def test_trim_and_revert_take_the_space_of_other_shards(start_cluster):
    cluster = start_cluster(servers_per_zone=2, server_capacity="128MiB", shards=4)
    handle = create_snapshotted_volume(cluster, 48 * MIB)
    assert poll_command(handle, handle.aio_trim(48 * MIB, 0), 20)
    assert read_range(handle, len(BLOCK)) == bytes(len(BLOCK))
    handle.shutdown()
    cluster.cli.run("volume", "detach", "db")
    cluster.cli.run("volume", "revert", "db@one")
    assert read_range(connect_nbd(cluster.attach_volume("db")), len(BLOCK)) == BLOCK


def test_clone_takes_the_space_of_other_shards(start_cluster):
    cluster = start_cluster(servers_per_zone=2, server_capacity="128MiB", shards=4)
    create_snapshotted_volume(cluster, 48 * MIB)
    cluster.cli.run("volume", "create", "clone", "--zone", "a", "--from-snapshot", "db@one")
    assert read_range(connect_nbd(cluster.attach_volume("clone")), len(BLOCK)) == BLOCK


def test_waiting_trim_delays_no_small_write_and_refuses_no_snapshot(start_cluster):
    cluster = start_cluster(servers_per_zone=2, server_capacity="64MiB")
    cluster.create_volume("other", MIB)
    handle = create_snapshotted_volume(cluster, 40 * MIB)
    trim_cookie = handle.aio_trim(39 * MIB, MIB)
    wait_until(lambda: cluster.get_volume("db")["is_waiting_for_snapshot_space"], "the trim waits")
    write_range(handle, BLOCK[::-1], timeout_seconds=15)
    cluster.cli.run("snapshot", "create", "other@one")
    assert not poll_command(handle, trim_cookie, 0)
    cluster.cli.run("snapshot", "delete", "db@one")
    assert poll_command(handle, trim_cookie, 20)


def test_waiting_writes_leave_the_window_to_a_write_that_needs_no_space(start_cluster):
    cluster = start_cluster(servers_per_zone=2, server_capacity="64MiB")
    cluster.create_volume("db", 56 * MIB)
    uri = cluster.attach_volume("db")
    handle = connect_nbd(uri)
    write_range(handle, generate_data(32 * MIB))
    cluster.cli.run("snapshot", "create", "db@one")
    data = generate_data(32 * MIB, 1)
    cookies = [handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(data[start:start + MIB])),
                                 start) for start in range(0, len(data), MIB)]
    while handle.aio_get_direction() & nbd.AIO_DIRECTION_WRITE:
        handle.poll(20)
    wait_until(lambda: cluster.get_volume("db")["is_waiting_for_snapshot_space"], "writes wait")
    write_range(connect_nbd(uri), BLOCK, 48 * MIB, timeout_seconds=15)
    cluster.cli.run("snapshot", "delete", "db@one")
    assert all(poll_command(handle, cookie, 20) for cookie in cookies)
    assert read_range(handle, len(data)) == data


def test_connection_that_waiting_writes_fill_holds_up_no_other_and_loses_nothing(start_cluster):
    cluster = start_cluster(servers_per_zone=2, server_capacity="128MiB")
    cluster.create_volume("db", 112 * MIB)
    uri = cluster.attach_volume("db")
    handle = connect_nbd(uri)
    write_range(handle, generate_data(MIB) * 104)
    cluster.cli.run("snapshot", "create", "db@one")
    data = generate_data(MIB, 1)
    buffer = nbd.Buffer.from_bytearray(bytearray(data))
    cookies = [handle.aio_pwrite(buffer, index * MIB) for index in range(104)]

    def is_waiting():
        while handle.poll(50):
            pass
        return cluster.get_volume("db")["is_waiting_for_snapshot_space"]

    wait_until(is_waiting, "writes wait", 120)
    assert handle.aio_get_direction() & nbd.AIO_DIRECTION_WRITE, "the agent has read every write"
    other_handle = connect_nbd(uri)
    write_range(other_handle, BLOCK, 108 * MIB, timeout_seconds=8)
    assert read_range(other_handle, len(BLOCK), 108 * MIB) == BLOCK
    cluster.cli.run("snapshot", "delete", "db@one")
    assert all(poll_command(handle, cookie, 60) for cookie in cookies)
    assert all(read_range(handle, MIB, index * MIB) == data for index in range(104))


def test_cached_copy_that_a_clone_pins_is_no_free_space(start_cluster):
    cluster = start_cluster(servers_per_zone=4, server_capacity="64MiB")
    disable_optional_copies(cluster)
    first_members = ["a-server-1", "a-server-2"]
    with limit_placement(cluster, first_members):
        create_snapshotted_volume(cluster, 24 * MIB)
        cluster.cli.run("volume", "create", "clone", "--zone", "a", "--from-snapshot", "db@one")
    cluster.cli.run("snapshot", "delete", "db@one")
    with limit_placement(cluster, list_servers(cluster).keys() - first_members):
        for server in first_members:
            cluster.cli.run("volume", "move", "db", "--from", server)
        cluster.create_volume("filler", 16 * MIB)
    wait_until(lambda: not cluster.cli.run("volume", "explain", "db")["kept_copies"],
               "the former members are cached copies")
    time.sleep(1)  # For the servers' next reports.
    # No server has more than 24 MiB free, unless its clone is taken to pin nothing.
    cluster.cli.run_failing("volume", "create", "new", "--zone", "a", "--size", 32 * MIB)


def test_events_name_a_wait_for_snapshot_space(start_cluster):
    cluster = start_cluster(servers_per_zone=2, server_capacity="64MiB")
    handle = create_snapshotted_volume(cluster, 40 * MIB)
    cookie = handle.aio_trim(40 * MIB, 0)
    assert not poll_command(handle, cookie, 8)
    cluster.cli.run("snapshot", "delete", "db@one")
    assert poll_command(handle, cookie, 60)

    def list_long_stalls():
        return [event for event in list_events(cluster, "--volume", "db")
                if event["kind"] == "stall" and event["duration_seconds"] >= 5]

    wait_until(list_long_stalls, "the stall is reported")
    events = list_events(cluster, "--volume", "db")
    assert "snapshot_space" in {event["cause"] for event in events}
    assert "slow_member" not in {event["cause"] for event in list_long_stalls()}


def test_further_holders_of_a_snapshot_take_the_space_of_other_shards(start_cluster):
    cluster = start_cluster(servers_per_zone=6, server_capacity="1GiB", shards=4)
    cluster.create_volume("image", 400 * MIB)
    write_range(connect_nbd(cluster.attach_volume("image")), BLOCK)
    cluster.cli.run("snapshot", "create", "image@base")
    for name in ("first", "second", "third"):  # The image's servers have room for one.
        cluster.cli.run("volume", "create", name, "--zone", "a", "--from-snapshot", "image@base",
                        "--timeout", "20s", "--retries", 100)
        assert read_range(connect_nbd(cluster.attach_volume(name)), len(BLOCK)) == BLOCK


def test_volume_moves_off_servers_whose_space_a_kept_copy_takes(start_cluster):
    size = 20 * MIB
    cluster, _, _ = keep_copies_on_all_other_servers(
        start_cluster, 16 * MIB, server_capacity="64MiB")
    with limit_placement(cluster, list(list_kept_copies(cluster))):
        cluster.create_volume("tenant", size)
        cluster.create_volume("neighbor", 12 * MIB)
    handle = connect_nbd(cluster.attach_volume("tenant"))
    write_range(handle, generate_data(size, 1))
    cluster.cli.run("snapshot", "create", "tenant@daily")
    for offset in range(0, size, MIB):
        buffer = nbd.Buffer.from_bytearray(bytearray(generate_data(MIB, 2)))
        assert poll_command(handle, handle.aio_pwrite(buffer, offset), 60)
