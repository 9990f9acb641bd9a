"""Snapshots, reverts and read-only attachments of volumes with segments."""

import concurrent.futures
import os
import shutil
import struct
from collections.abc import Callable
from pathlib import Path
from typing import Any

import nbd
import pytest

from harness import (
    KIB, MIB, Cluster, connect_nbd, generate_data, read_range, wait_until, write_range)
from harness.api import Api

BLOCK_SIZE = 4 * KIB
PERSISTENT = ("--retries", 100, "--timeout", "60s")


def create_volume(cluster: Cluster, size: int) -> Any:
    return cluster.cli.run("volume", "create", "db", "--zone", "a", "--size", size,
                           "--segment-size", MIB)


def open_snapshot(cluster: Cluster, name: str) -> Any:
    return connect_nbd(cluster.cli.run("volume", "attach", name, "--read-only")["nbd_uri"])


def read_volume(cluster: Cluster, name: str) -> bytes:
    handle = connect_nbd(cluster.attach_volume(name))
    data = read_range(handle, handle.get_size())
    cluster.cli.run("volume", "detach", name, "--force")
    return data


def list_snapshot_healths(cluster: Cluster) -> dict[str, str]:
    return {snapshot["name"]: snapshot["health"]
            for snapshot in cluster.cli.run("snapshot", "list", "a/db")["snapshots"]}


@pytest.mark.sanitize
def erase_etcd(cluster: Cluster) -> list[str]:
    """Returns the names of the processes that it has killed."""
    names = [process.name for process in cluster.list_processes()
             if process.role in ("controller", "placement", "etcd")]
    cluster.kill_processes(*names)
    for member in cluster.list_processes("etcd"):
        shutil.rmtree(member.data_directory)
    return names


def test_reader_and_revert_have_the_content_from_before_a_resize(cluster: Cluster) -> None:
    cli, old, new = cluster.cli, generate_data(5 * MIB // 2), generate_data(5 * MIB, 1)
    create_volume(cluster, len(old))
    uri = cluster.attach_volume("db")
    write_range(connect_nbd(uri), old)
    assert cli.run("snapshot", "create", "db@old")["size_bytes"] == len(old)
    cli.run("volume", "resize", "db", "--size", len(new))
    wait_until(lambda: connect_nbd(uri).get_size() == len(new), "the agent has the new size")
    write_range(connect_nbd(uri), new)
    cli.run("volume", "detach", "db", "--force")
    cli.run("snapshot", "create", "db@new")
    assert list_snapshot_healths(cluster) == {"old": "healthy", "new": "healthy"}

    reader = open_snapshot(cluster, "db@old")
    assert (reader.is_read_only(), reader.get_size()) == (True, len(old))
    assert reader.pread(9000, MIB - 5000) == old[MIB - 5000:MIB + 4000]
    cli.run("volume", "revert", "db@old")
    assert read_volume(cluster, "db") == old.ljust(len(new), b"\0")
    cli.run("volume", "revert", "db@new")
    assert read_volume(cluster, "db") == new

    cluster.run_dev("restart", "agent-1")
    assert read_range(reader, len(old)) == old
    cli.run("snapshot", "delete", "db@old")
    with pytest.raises(nbd.Error):
        wait_until(lambda: read_range(reader, len(old)) != old, "a read fails")


def test_snapshots_under_faults_are_prefixes_of_dependent_writes(cluster: Cluster) -> None:
    segment_count, chain_length = 8, 64
    volume = create_volume(cluster, segment_count * MIB)
    handle = connect_nbd(cluster.attach_volume("db"))
    offsets = [index % segment_count * MIB + index // segment_count * BLOCK_SIZE
               for index in range(chain_length)]
    acknowledged_count = 0
    faults: list[Callable[[], object]] = [lambda: None] * 5 + [
        lambda: cluster.run_dev("restart", "agent-1"),
        lambda: cluster.kill_processes(volume["segments"][3]["primary"])]

    def take_snapshots() -> list[tuple[int, int]]:
        wait_until(lambda: acknowledged_count > chain_length, "every block is written")
        bounds = []
        for index, inject_fault in enumerate(faults):
            lowest = acknowledged_count
            fault = executor.submit(inject_fault)
            cluster.cli.run("snapshot", "create", f"db@s{index}", *PERSISTENT)
            bounds.append((lowest, acknowledged_count + 1))
            fault.result()
        return bounds

    with concurrent.futures.ThreadPoolExecutor() as executor:
        future = executor.submit(take_snapshots)
        while not future.done():
            number = acknowledged_count + 1
            write_range(handle, struct.pack("<Q", number) * 512, offsets[number % chain_length])
            acknowledged_count = number
    for index, (lowest, highest) in enumerate(future.result()):
        reader = open_snapshot(cluster, f"db@s{index}")
        numbers = sorted(struct.unpack("<Q", reader.pread(8, offset))[0] for offset in offsets)
        assert lowest <= numbers[-1] <= highest
        assert numbers == list(range(numbers[-1] - chain_length + 1, numbers[-1] + 1))


def test_snapshot_needs_no_client_and_suspends_no_healthy_segment(cluster: Cluster) -> None:
    segments = create_volume(cluster, 4 * MIB)["segments"]
    uri, data = cluster.attach_volume("db"), generate_data(4 * MIB)
    write_range(connect_nbd(uri), data)
    cluster.kill_processes("agent-1")
    cluster.cli.run("snapshot", "create", "db@without-client")
    cluster.start_processes("agent-1")
    assert read_range(open_snapshot(cluster, "db@without-client"), len(data)) == data

    pairs = [{segment["primary"], segment["mirror"]} for segment in segments]
    server = min(set.union(*pairs) - pairs[0])
    handle = connect_nbd(uri)
    write_range(handle, data)
    cluster.set_budget("0")
    cluster.kill_processes(server)
    cluster.cli.run_failing("snapshot", "create", "db@late", "--retries", 0, "--timeout", "2s")
    write_range(handle, b"w" * BLOCK_SIZE)
    assert list_snapshot_healths(cluster) == {"without-client": "degraded", "late": "pending"}
    cluster.start_processes(server)
    wait_until(lambda: set(list_snapshot_healths(cluster).values()) == {"healthy"}, "the snapshot")


def test_revert_of_a_degraded_snapshot_changes_no_segment(cluster: Cluster) -> None:
    segments = create_volume(cluster, 4 * MIB)["segments"]
    cluster.cli.run("snapshot", "create", "db@empty")
    data = generate_data(4 * MIB)
    write_range(connect_nbd(cluster.attach_volume("db")), data)
    cluster.cli.run("volume", "detach", "db", "--force")
    cluster.set_budget("0")
    cluster.kill_processes(segments[2]["mirror"])
    wait_until(lambda: list_snapshot_healths(cluster) == {"empty": "degraded"}, "the verdict")
    assert "degraded" in cluster.cli.run_failing("volume", "revert", "db@empty")
    cluster.start_processes(segments[2]["mirror"])
    assert read_volume(cluster, "db") == data


def test_revert_changes_no_segment_if_they_lack_the_space_together(
    start_cluster: Callable[..., Cluster]
) -> None:
    cluster = start_cluster(servers_per_zone=2, server_capacity="64MiB")
    cli, size = cluster.cli, 16 * MIB
    cli.run("volume", "create", "db", "--zone", "a", "--size", size, "--segment-size", 4 * MIB)
    cli.run("snapshot", "create", "db@empty")
    data = generate_data(size)
    write_range(connect_nbd(cluster.attach_volume("db")), data)
    cli.run("volume", "detach", "db", "--force")
    # A revert leaves all data to this snapshot alone. What remains free suffices for two segments.
    cli.run("snapshot", "create", "db@full")
    cluster.create_volume("other", 38 * MIB)
    assert "unreserved space" in cli.run_failing("volume", "revert", "db@empty", *PERSISTENT)
    assert read_volume(cluster, "db") == data


@pytest.mark.parametrize("segment_size", ["0", "1MiB"])
def test_recorded_revert_completes_after_a_loss_of_etcd(
    cluster: Cluster, segment_size: str
) -> None:
    cli, data = cluster.cli, generate_data(4 * MIB)
    volume = cli.run("volume", "create", "db", "--zone", "a", "--size", len(data),
                     "--segment-size", segment_size)
    handle = connect_nbd(cluster.attach_volume("db"))
    write_range(handle, data)
    cli.run("snapshot", "create", "db@one")
    write_range(handle, b"n" * len(data))
    cli.run("volume", "detach", "db", "--force")
    cluster.set_budget("0")
    cluster.pause_processes(mirror := volume["segments"][0]["mirror"])
    error = cli.run_failing("volume", "revert", "db@one", "--retries", 0)
    if "degraded" in error:
        pytest.skip("the machine was so slow that the revert was refused before it was recorded")
    assert "is recorded" in error
    names = erase_etcd(cluster)
    cluster.resume_processes(mirror)
    cluster.start_processes(*names)

    uri = cli.run("volume", "attach", "a/db", *PERSISTENT)["nbd_uri"]
    assert read_range(connect_nbd(uri), len(data)) == data


def test_snapshot_of_the_largest_segment_count(cluster: Cluster) -> None:
    create_volume(cluster, 1024 * MIB)
    write_range(connect_nbd(cluster.attach_volume("db")), b"e" * 8192, 1023 * MIB - 4096)
    cluster.cli.run("snapshot", "create", "db@one", *PERSISTENT)
    attachment = Api.load(cluster.config_path).call(
        "POST", "/v1/zones/a/volumes/db/snapshots/one/attach")
    assert len(attachment["segments"]) == 1024
    reader = open_snapshot(cluster, "db@one")
    assert reader.pread(8192, 1023 * MIB - 4096) == b"e" * 8192
    for index in range(1023):
        assert reader.pread(BLOCK_SIZE, index * MIB) == bytes(BLOCK_SIZE)
    # The segments share their connections.
    assert len(os.listdir(f"/proc/{cluster.get_process('agent-1').pid}/fd")) < 128


def test_snapshots_are_listed_again_after_a_loss_of_etcd(cluster: Cluster) -> None:
    create_volume(cluster, 3 * MIB)
    handle, data = connect_nbd(cluster.attach_volume("db")), generate_data(3 * MIB)
    write_range(handle, data)
    cluster.cli.run("snapshot", "create", "db@one")
    write_range(handle, b"n" * len(data))
    cluster.start_processes(*erase_etcd(cluster))

    cluster.cli.run("volume", "detach", "a/db", "--force", *PERSISTENT)
    wait_until(lambda: list_snapshot_healths(cluster) == {"one": "healthy"}, "the listing")
    cluster.cli.run("volume", "revert", "a/db@one")
    assert read_volume(cluster, "a/db") == data


@pytest.mark.parametrize("segment_size", ["0", "1MiB"])
def test_reused_name_stays_with_the_later_snapshot_after_a_restore_of_etcd(
    cluster: Cluster, tmp_path: Path, segment_size: str
) -> None:
    cluster.cli.run("volume", "create", "db", "--zone", "a", "--size", "2MiB",
                    "--segment-size", segment_size)
    handle, data = connect_nbd(cluster.attach_volume("db")), generate_data(2 * MIB)
    cluster.cli.run("snapshot", "create", "db@daily")
    backup = [tmp_path / "etcd.backup", "--controller-config",
              cluster.get_process("a-controller-1").config_path]
    cluster.cli.run("etcd", "backup", *backup)
    write_range(handle, data)
    cluster.cli.run("snapshot", "delete", "db@daily")
    cluster.cli.run("snapshot", "create", "db@daily")
    write_range(handle, b"n" * len(data))

    names = erase_etcd(cluster)
    cluster.start_processes(*(name for name in names if "etcd" in name))
    wait_until(lambda: cluster.cli.try_run("etcd", "restore", *backup).returncode == 0,
               "etcd is restored")
    cluster.start_processes(*names)

    cluster.cli.run("volume", "detach", "a/db", "--force", *PERSISTENT)
    wait_until(lambda: list_snapshot_healths(cluster).get("daily") == "healthy", "the listing")
    cluster.cli.run("volume", "revert", "a/db@daily")
    assert read_volume(cluster, "a/db") == data
