"""Snapshots, reverts, clones and read-only attachments, through the command line and NBD."""

import concurrent.futures
import os
import shutil
import struct

import nbd
import pytest

from harness import KIB, MIB, connect_nbd, generate_data, read_range, wait_until, write_range

BLOCK_SIZE = 4 * KIB


def open_snapshot(cli, name):
    return connect_nbd(cli.run("volume", "attach", name, "--read-only")["nbd_uri"])


def wait_for_two_copies(cluster, name):
    def is_healthy():
        snapshots = cluster.cli.run("snapshot", "list", name)["snapshots"]
        return {snapshot["health"] for snapshot in snapshots} == {"healthy"}

    wait_until(is_healthy, "both members hold every snapshot", 60)


def create_overwritten_snapshot(cluster):
    """Returns the handle of volume db and the content of db@one, which differ."""
    cluster.create_volume("db", 4 * MIB)
    handle = connect_nbd(cluster.attach_volume("db"))
    data = os.urandom(3 * MIB)
    write_range(handle, data)
    cluster.cli.run("snapshot", "create", "db@one")
    write_range(handle, b"n" * 3 * MIB, MIB)
    return handle, data + bytes(MIB)


@pytest.mark.sanitize
def test_revert_and_clone_have_the_snapshots_content(cluster):
    handle, expected = create_overwritten_snapshot(cluster)
    assert "already has a snapshot" in cluster.cli.run_failing("snapshot", "create", "db@one")
    assert "VOLUME@SNAPSHOT" in cluster.cli.run_failing("snapshot", "create", "db")
    assert "detach it first" in cluster.cli.run_failing("volume", "revert", "db@one")
    wait_for_two_copies(cluster, "db")
    cluster.cli.run("volume", "create", "copy", "--zone", "a", "--from-snapshot", "db@one")
    clone = connect_nbd(cluster.attach_volume("copy"))
    write_range(clone, b"clone")

    handle.shutdown()
    cluster.cli.run("volume", "detach", "db")
    cluster.cli.run("volume", "revert", "db@one")
    handle = connect_nbd(cluster.attach_volume("db"))
    assert read_range(handle, 4 * MIB) == expected

    handle.shutdown()
    cluster.cli.run("snapshot", "delete", "db@one")
    assert cluster.cli.run("snapshot", "list", "db")["snapshots"] == []
    cluster.cli.run("volume", "detach", "db")
    cluster.cli.run("volume", "delete", "db", "--purge")
    cluster.kill_processes(cluster.get_volume("copy")["primary"])
    write_range(clone, b"CL")
    assert read_range(clone, 4 * MIB) == b"CLone" + expected[5:]


@pytest.mark.sanitize
def test_reader_follows_a_snapshot_to_new_servers_until_it_is_deleted(start_cluster):
    cluster = start_cluster(servers_per_zone=4)
    handle, expected = create_overwritten_snapshot(cluster)
    assert "--read-only" in cluster.cli.run_failing("volume", "attach", "db@one")
    reader = open_snapshot(cluster.cli, "db@one")
    assert reader.is_read_only()
    assert reader.pread(5000, 1234) == expected[1234:6234]
    assert "in use" in cluster.cli.run_failing("volume", "detach", "db@one")

    volume = cluster.get_volume("db")
    for server in (volume["primary"], volume["mirror"]):
        cluster.kill_processes(server)
        write_range(handle, b"x" * BLOCK_SIZE)
        wait_for_two_copies(cluster, "db")
    assert read_range(reader, 4 * MIB) == expected
    cluster.run_dev("restart", "agent-1")
    assert read_range(reader, 4 * MIB) == expected

    cluster.cli.run("snapshot", "delete", "db@one")
    with pytest.raises(nbd.Error):
        wait_until(lambda: reader.pread(BLOCK_SIZE, 0) != expected[:BLOCK_SIZE], "a read fails")


def get_snapshot_names(cluster, name):
    return [entry["name"] for entry in cluster.cli.run("snapshot", "list", name)["snapshots"]]


def create_snapshot_series(cluster, size, count):
    """Returns the handle of volume db, its content, and that of snapshots one block apart."""
    cluster.create_volume("db", size)
    handle = connect_nbd(cluster.attach_volume("db"))
    data = bytearray(generate_data(size))
    write_range(handle, data)
    contents = {}
    for index in range(count):
        cluster.cli.run("snapshot", "create", f"db@s{index}")
        contents[f"s{index}"] = bytes(data)
        data[index * MIB:index * MIB + BLOCK_SIZE] = block = generate_data(BLOCK_SIZE, index + 1)
        write_range(handle, block, index * MIB)
    return handle, data, contents


def check_snapshots(cluster, contents):
    assert get_snapshot_names(cluster, "db") == list(contents)
    for name, expected in contents.items():
        assert read_range(open_snapshot(cluster.cli, f"db@{name}"), len(expected)) == expected


def test_snapshots_follow_a_remirror_and_a_drain_without_being_expanded(cluster):
    cluster.disable_standbys()
    size = 8 * MIB
    handle, data, contents = create_snapshot_series(cluster, size, 5)
    volume = cluster.get_volume("db")
    cluster.kill_processes(volume["mirror"])
    write_range(handle, data[-BLOCK_SIZE:], size - BLOCK_SIZE)
    wait_for_two_copies(cluster, "db")
    cluster.cli.run("server", "drain", volume["primary"], "--zone", "a")
    cluster.wait_for_health("db", excluded_server=volume["primary"])
    wait_for_two_copies(cluster, "db")
    cluster.kill_processes(volume["primary"])

    check_snapshots(cluster, contents)
    assert wait_until(lambda: (total := cluster.get_recovery_status()["copied_bytes_total"])
                      >= 2 * size and total, "both copies are counted") < 3 * size
    wait_until(lambda: size <= cluster.get_volume("db")["snapshot_bytes"] <= size + 2 * MIB,
               "the snapshots share their blocks on the new members")


def test_snapshots_are_created_and_deleted_during_a_copy(cluster):
    cluster.disable_standbys()
    handle, data, contents = create_snapshot_series(cluster, 16 * MIB, 2)
    cluster.set_budget("1MiB/s")
    old_mirror = cluster.get_volume("db")["mirror"]
    with concurrent.futures.ThreadPoolExecutor() as executor:
        move = executor.submit(cluster.cli.run, "volume", "move", "db", "--from", old_mirror)
        wait_until(lambda: cluster.get_recovery_status()["copied_bytes_total"], "the copy runs", 60)
        cluster.cli.run("recovery", "pause", "--zone", "a")
        assert cluster.get_volume("db")["mirror"] == old_mirror
        cluster.cli.run("snapshot", "create", "db@during")
        contents["during"] = bytes(data)
        write_range(handle, b"w" * MIB)
        cluster.cli.run("snapshot", "delete", "db@s0")
        del contents["s0"]
        cluster.set_budget("20%")
        cluster.cli.run("recovery", "resume", "--zone", "a")
        move.result()
    volume = cluster.wait_for_health("db", excluded_server=old_mirror)
    wait_for_two_copies(cluster, "db")
    cluster.set_budget("0")
    cluster.kill_processes(old_mirror, volume["primary"])
    check_snapshots(cluster, contents)


def test_snapshots_and_clones_survive_a_loss_of_etcd(cluster):
    _, _, contents = create_snapshot_series(cluster, 4 * MIB, 2)
    cluster.cli.run("volume", "create", "before", "--zone", "a", "--from-snapshot", "db@s0")
    names = {role: [process.name for process in cluster.list_processes(role)]
             for role in ("controller", "placement", "etcd")}
    cluster.kill_processes(*names["controller"], *names["placement"], *names["etcd"])
    for member in cluster.list_processes("etcd"):
        shutil.rmtree(member.data_directory)
    cluster.start_processes(*names["etcd"], *names["controller"], *names["placement"])
    wait_until(lambda: "s1" in cluster.cli.try_run("snapshot", "list", "a/db").stdout,
               "the snapshots are listed again", 120)
    wait_until(lambda: cluster.cli.try_run("rebuild", "accept", "--zone", "a").returncode == 0,
               "the rebuild is accepted", 60)

    check_snapshots(cluster, contents)
    cluster.cli.run("volume", "create", "after", "--zone", "a", "--from-snapshot", "db@s1")
    for name, expected in (("before", contents["s0"]), ("after", contents["s1"])):
        assert read_range(connect_nbd(cluster.attach_volume(name)), len(expected)) == expected


def test_many_hosts_read_one_snapshot(start_cluster):
    cluster = start_cluster(agents=3)
    _, expected = create_overwritten_snapshot(cluster)
    readers = [open_snapshot(cluster.create_cli_for_agent(f"agent-{number}"), "db@one")
               for number in (1, 2, 3)]
    assert [read_range(reader, 4 * MIB) for reader in readers] == 3 * [expected]


def test_snapshot_during_a_failover_is_a_prefix_of_the_writes(cluster):
    block_count = 256
    cluster.create_volume("db", block_count * BLOCK_SIZE)
    handle = connect_nbd(cluster.attach_volume("db"))
    acknowledged_count = 0

    def take_snapshot():
        wait_until(lambda: acknowledged_count > block_count, "every block is written")
        cluster.kill_processes(cluster.get_volume("db")["primary"])
        count_before = acknowledged_count
        cluster.cli.run("snapshot", "create", "db@one", "--retries", 100, "--timeout", "60s")
        return count_before, acknowledged_count + 1

    with concurrent.futures.ThreadPoolExecutor() as executor:
        future = executor.submit(take_snapshot)
        while not future.done():
            number = acknowledged_count + 1
            write_range(handle, struct.pack("<Q", number) * 512, number % block_count * BLOCK_SIZE)
            acknowledged_count = number
    lowest, highest = future.result()
    data = read_range(open_snapshot(cluster.cli, "db@one"), block_count * BLOCK_SIZE)
    numbers = sorted({number for number, in struct.iter_unpack("<Q", data)})
    assert lowest <= numbers[-1] <= highest
    assert numbers == list(range(numbers[-1] - block_count + 1, numbers[-1] + 1))


def test_writer_does_not_wait_for_a_snapshot_that_only_the_target_holds(start_cluster):
    cluster = start_cluster(servers_per_zone=3)
    cluster.disable_standbys()
    size = 32 * MIB
    cluster.create_volume("db", size)
    handle = connect_nbd(cluster.attach_volume("db"))
    data = generate_data(size)
    write_range(handle, data)
    cluster.cli.run("snapshot", "create", "db@one")
    # The current data is then copied at once, and the snapshot in no less than two minutes.
    handle.trim(size, 0)
    cluster.set_budget("512KiB/s")
    volume = cluster.get_volume("db")
    cluster.cli.run("volume", "move", "db", "--from", volume["mirror"])
    cluster.wait_for_health("db", excluded_server=volume["mirror"])
    cluster.kill_processes(volume["primary"])

    write_range(handle, b"x" * BLOCK_SIZE)
    snapshot, = cluster.cli.run("snapshot", "list", "db")["snapshots"]
    assert snapshot["health"] != "healthy"
    assert cluster.get_recovery_status()["copied_bytes_total"] < size
    cluster.set_budget("20%")
    wait_for_two_copies(cluster, "db")
    check_snapshots(cluster, {"one": data})
    assert read_range(handle, size) == (b"x" * BLOCK_SIZE).ljust(size, b"\0")
