"""Snapshots, reverts, clones and read-only attachments, through the command line and NBD."""

import concurrent.futures
import os
import struct

import nbd
import pytest

from harness import KIB, MIB, connect_nbd, read_range, wait_until, write_range
from harness.api import Api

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


def test_tenant_reaches_only_its_own_snapshots(cluster):
    api = Api.load(cluster.config_path)
    owner, other = api.create_tenant("acme"), api.create_tenant("other")
    volume = owner.call("POST", "/v1/zones/a/volumes", {"name": "db", "size_bytes": MIB})
    path = f"/v1/volumes/{volume['id']}/snapshots"
    clone = {"name": "copy", "size_bytes": MIB,
             "source": {"volume_id": volume["id"], "snapshot": "one"}}
    for request in (("POST", path, {"name": "one"}), ("GET", path), ("POST", path + "/one/attach"),
                    ("POST", path + "/one/revert"), ("POST", "/v1/zones/a/volumes", clone),
                    ("DELETE", path + "/one")):
        assert other.send(*request).status == 404
        owner.call(*request)
