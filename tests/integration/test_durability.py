"""Acknowledged data across restarts, crashes, and disks that are empty or out of date."""

import shutil
import subprocess

import pytest

from harness import MIB, connect_nbd, generate_data, read_range, wait_until, write_range

VOLUME_SIZE = 16 * MIB


def write_volume(uri, seed):
    data = generate_data(VOLUME_SIZE, seed)
    write_range(connect_nbd(uri), data)
    return data


def read_volume(uri):
    return read_range(connect_nbd(uri), VOLUME_SIZE)


def copy_directory(source, destination):
    shutil.rmtree(destination, ignore_errors=True)
    subprocess.run(["cp", "--archive", "--sparse=always", source, destination], check=True)


@pytest.mark.sanitize
@pytest.mark.parametrize("outage", ["down", "kill"])
def test_everything_survives_an_outage_of_all_processes(start_cluster, outage):
    cluster = start_cluster(zones=2, servers_per_zone=3)
    cluster.set_budget("0")  # A copy that zone a needed would stay in the queue.
    cluster.set_budget("7MiB/s", zone="b")
    cluster.create_volume("deleted", VOLUME_SIZE)
    cluster.cli.run("volume", "delete", "deleted", "--purge")
    identifiers = {cluster.create_volume(zone, VOLUME_SIZE, zone)["id"] for zone in "ab"}
    uris = [cluster.attach_volume(name) for name in "ab"]

    for round_index in range(2):
        contents = [write_volume(uri, 2 * round_index + index) for index, uri in enumerate(uris)]
        if outage == "down":
            cluster.stop()
        else:
            cluster.kill_processes(*(process.name for process in cluster.list_processes()))
        assert all(process.pid is None for process in cluster.list_processes())
        cluster.start()
        assert [read_volume(uri) for uri in uris] == contents

    assert {volume["id"] for volume in cluster.cli.run("volume", "list")["volumes"]} == identifiers
    assert cluster.get_recovery_status("b")["budget_bytes_per_second"] >= 7 * MIB
    assert cluster.get_recovery_status("b")["budget"] != "20%"
    cluster.wait_for_health("a")
    cluster.wait_for_empty_queue()


@pytest.mark.exclusive  # A delayed server would correctly be replaced by a copy.
@pytest.mark.parametrize("outage", ["down", "kill"])
@pytest.mark.parametrize("has_standby", [True, False])
def test_outage_of_all_processes_causes_no_copy(start_cluster, outage, has_standby):
    cluster = start_cluster(zones=1, servers_per_zone=3)
    if not has_standby:
        cluster.disable_standbys()
    volume = cluster.create_volume("volume", VOLUME_SIZE)
    uri = cluster.attach_volume("volume")
    for seed in range(2):
        content = write_volume(uri, seed)
        if has_standby:
            cluster.wait_for_current_standby("volume")
        if outage == "kill":
            cluster.kill_processes(*(process.name for process in cluster.list_processes()))
        cluster.stop()
        cluster.start()
        assert read_volume(uri) == content
        recovered = cluster.wait_for_health("volume")
        assert {recovered["primary"], recovered["mirror"]} == {volume["primary"], volume["mirror"]}
    if has_standby:
        cluster.wait_for_current_standby("volume")
    else:
        assert cluster.get_recovery_status()["copied_bytes_total"] == 0


def test_new_volume_reads_as_zeros_where_a_deleted_one_was(start_cluster):
    """The two volumes do not fit side by side, so the second reuses the space of the first."""
    cluster = start_cluster(servers_per_zone=2, server_capacity="512MiB")
    capacity = cluster.cli.run("server", "list", "--zone", "a")["servers"][0]["capacity_bytes"]
    size = capacity * 6 // 10 // MIB * MIB
    cluster.create_volume("old", size)
    write_range(connect_nbd(cluster.attach_volume("old")), b"\xa5" * size)
    cluster.cli.run("volume", "detach", "old")
    cluster.cli.run("volume", "delete", "old", "--purge")
    wait_until(lambda: cluster.get_recovery_status()["provisioned_bytes"] == 0, "space is free")

    cluster.create_volume("new", size)
    handle = connect_nbd(cluster.attach_volume("new"))
    assert read_range(handle, size) == bytes(size)
    # A small write allocates a whole extent, whose remainder must not show old data either.
    expected = bytearray(size)
    for offset in range(512, size, MIB):
        write_range(handle, b"\x01" * 512, offset)
        expected[offset:offset + 512] = b"\x01" * 512
    assert read_range(handle, size) == expected


@pytest.mark.parametrize("role", ["primary", "mirror"])
@pytest.mark.parametrize("disk", ["empty", "old"])
def test_server_with_an_empty_or_old_disk_returns_no_old_data(cluster, tmp_path, role, disk):
    cluster.set_budget("0")
    cluster.create_volume("volume", VOLUME_SIZE)
    uri = cluster.attach_volume("volume")
    write_volume(uri, seed=1)
    server = cluster.get_process(cluster.get_volume("volume")[role])
    cluster.kill_processes(server.name)
    copy_directory(server.data_directory, tmp_path / "backup")
    cluster.start_processes(server.name)
    data = write_volume(uri, seed=2)

    cluster.kill_processes(server.name)
    shutil.rmtree(server.data_directory)
    if disk == "old":
        copy_directory(tmp_path / "backup", server.data_directory)
    cluster.start_processes(server.name)
    assert read_volume(uri) == data

    cluster.set_budget("20%")
    write_range(connect_nbd(uri), data[:MIB])
    # Whichever replica is new must hold everything.
    volume = cluster.wait_for_health("volume")
    cluster.kill_processes(volume["primary"])
    assert read_volume(uri) == data


@pytest.mark.parametrize("disk", ["empty", "old", "copied_while_running"])
def test_etcd_member_with_an_empty_or_old_disk_catches_up(cluster, tmp_path, disk):
    member = cluster.get_process("a-etcd-1")
    if disk == "old":
        cluster.kill_processes(member.name)
        copy_directory(member.data_directory, tmp_path / "backup")
        cluster.start_processes(member.name)
    else:
        cluster.pause_processes(member.name)
        copy_directory(member.data_directory, tmp_path / "backup")
        cluster.resume_processes(member.name)
    volume = cluster.create_volume("volume")

    cluster.kill_processes(member.name)
    shutil.rmtree(member.data_directory)
    if disk != "empty":
        copy_directory(tmp_path / "backup", member.data_directory)
    cluster.start_processes(member.name)

    # The quorum now depends on the member that came back.
    cluster.kill_processes("a-etcd-2")
    cluster.cli.run("volume", "create", "second", "--zone", "a", "--size", "1M", "--retries", 30)
    assert cluster.get_volume("volume")["id"] == volume["id"]
