"""A former member's replica outlives the members, and an old disk is not trusted."""

import shutil
import subprocess

import nbd

from harness import KIB, MIB, connect_nbd, generate_data, read_range, wait_until, write_range
from harness.metrics import read_metrics
from harness.nbd_client import poll_command

BLOCK_SIZE = 4 * KIB
OLD_BLOCK = generate_data(BLOCK_SIZE, seed=1)
NEW_BLOCK = generate_data(BLOCK_SIZE, seed=2)


def start_written_volume(start_cluster, server_count):
    cluster = start_cluster(metrics=True, servers_per_zone=server_count, server_capacity="32MiB")
    cluster.create_volume("db", MIB)
    handle = connect_nbd(cluster.attach_volume("db"))
    write_range(handle, OLD_BLOCK)
    return cluster, cluster.wait_for_health("db"), handle


def get_disk_path(cluster, server):
    return cluster.get_process(server).data_directory / "disk"


def list_kept_copies(cluster):
    copies = cluster.cli.run("volume", "explain", "a/db")["kept_copies"]
    return {copy["server"]: copy["reason"] for copy in copies}


def test_last_copy_is_kept_promoted_and_outlives_the_old_members(start_cluster, tmp_path):
    cluster, volume, handle = start_written_volume(start_cluster, 4)
    former = volume["mirror"]
    cluster.kill_processes(former)
    write_range(handle, NEW_BLOCK)
    volume = cluster.wait_for_health("db", excluded_server=former)
    members = [volume["primary"], volume["mirror"]]
    cluster.kill_processes(*members)
    cluster.start_processes(former)
    wait_until(lambda: list_kept_copies(cluster) == {former: "unconfirmed"}, "the copy is reported")
    assert read_metrics(cluster, former)['server_kept_copies{reason="unconfirmed"}'] == 1

    cluster.stop_processes(former)
    export = cluster.cli.run("volume", "export", volume["id"], "--disk",
                             get_disk_path(cluster, former), "--output", tmp_path / "image")
    assert export["may_be_outdated"] and export["epoch"] < volume["epoch"]
    cluster.start_processes(former)

    cluster.force_removal(members[1])
    promotion = ("volume", "promote", "a/db", "--from", former, "--accept-data-loss")
    wait_until(lambda: cluster.cli.try_run(*promotion).returncode == 0, "the copy is promoted")
    handle = connect_nbd(cluster.attach_volume("db"))
    assert read_range(handle, BLOCK_SIZE) == OLD_BLOCK
    write_range(handle, NEW_BLOCK, BLOCK_SIZE)

    cluster.start_processes(*members)
    expected_copies = dict.fromkeys(members, "other_history")
    wait_until(lambda: list_kept_copies(cluster) == expected_copies, "the old members are kept")
    assert read_range(handle, 2 * BLOCK_SIZE) == OLD_BLOCK + NEW_BLOCK
    discard = ("volume", "discard-copy", "a/db", "--from", members[0], "--accept-data-loss")
    assert "do not identify one copy" in cluster.cli.run_failing(*discard)
    cluster.cli.run(*discard, *cluster.get_copy_options("a/db", members[0]))
    assert read_metrics(cluster, members[0])["server_provisioned_bytes"] == 0


def test_returning_former_member_is_freed_without_an_operator(start_cluster):
    cluster, volume, handle = start_written_volume(start_cluster, 3)
    former = volume["mirror"]
    cluster.kill_processes(former)
    write_range(handle, NEW_BLOCK)
    cluster.start_processes(former)
    wait_until(lambda: read_metrics(cluster, former).get("server_provisioned_bytes") == 0,
               "the former member is deleted")


def test_old_disk_that_only_the_client_notices_waits_for_its_peer(start_cluster, tmp_path):
    cluster, volume, handle = start_written_volume(start_cluster, 3)
    damaged, intact = volume["primary"], volume["mirror"]
    disk_path = get_disk_path(cluster, damaged)
    # No controller sees the position of the write.
    controllers = [process.name for process in cluster.list_processes("controller")]
    cluster.kill_processes(*controllers)
    subprocess.run(["cp", "--sparse=always", disk_path, tmp_path / "image"], check=True)
    write_range(handle, NEW_BLOCK)
    cluster.kill_processes(damaged, intact)
    shutil.move(tmp_path / "image", disk_path)

    buffer = nbd.Buffer(BLOCK_SIZE)
    read = handle.aio_pread(buffer, 0)
    cluster.start_processes(damaged, *controllers)
    wait_until(lambda: "it is suspect" in cluster.read_logs()[damaged], "the client has objected")
    cluster.start_processes(intact)
    assert poll_command(handle, read, 60)
    assert buffer.to_bytearray() == NEW_BLOCK
    cluster.wait_for_health("db")
