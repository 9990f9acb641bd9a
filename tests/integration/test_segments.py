"""Volumes whose ranges are separate pairs."""

import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import nbd
import pytest

from harness import (
    KIB, MIB, Cluster, FioJob, connect_nbd, generate_data, poll_command, read_range, wait_until,
    write_range)
from harness.api import Api


def create_segmented_volume(
    cluster: Cluster, name: str, size: int, segment_size: int, *options: object,
) -> Any:
    return cluster.cli.run("volume", "create", name, "--zone", "a", "--size", size,
                           "--segment-size", segment_size, *options)


def list_servers(volume: Any) -> set[str]:
    return {segment[role] for segment in volume["segments"] for role in ("primary", "mirror")}


def test_volume_larger_than_any_server_survives_the_loss_of_one(
    start_cluster: Callable[..., Cluster],
) -> None:
    cluster = start_cluster(servers_per_zone=6, server_capacity="1GiB")
    volume = create_segmented_volume(cluster, "db", 1280 * MIB, 64 * MIB)
    offsets = [segment["offset"] for segment in volume["segments"]]
    assert offsets == list(range(0, 1280 * MIB, 64 * MIB))
    uri = cluster.attach_volume("a/db")
    handle = connect_nbd(uri)
    assert handle.get_size() == volume["size_bytes"] == 1280 * MIB
    for offset in offsets[1:]:
        write_range(handle, generate_data(20_000, offset), offset - 10_000)
    lost_server = volume["segments"][7]["primary"]
    listed = cluster.cli.run("volume", "list", "--server", lost_server)["volumes"]
    assert [entry["id"] for entry in listed] == [volume["id"]]

    with FioJob(uri, offset=offsets[7] + MIB, size="4M", time_based=1, runtime=600) as job:
        cluster.kill_processes(lost_server)
        wait_until(lambda: lost_server not in list_servers(cluster.get_volume("a/db")),
                   "every segment has left the server")
        cluster.wait_for_health("a/db")
        job.stop()
    for offset in offsets[1:]:
        assert read_range(handle, 20_000, offset - 10_000) == generate_data(20_000, offset)


def test_resize_move_and_agent_restarts_keep_the_data(cluster: Cluster) -> None:
    create_segmented_volume(cluster, "db", 3 * MIB, 2 * MIB)
    uri = cluster.attach_volume("a/db")
    data = generate_data(9 * MIB)
    write_range(connect_nbd(uri), data[:3 * MIB])
    assert "zone_full" == Api.load(cluster.config_path).send(
        "POST", "/v1/zones/a/volumes",
        {"name": "huge", "size_bytes": 2**40, "segment_size_bytes": 2**32}).error_code
    assert "1024" in cluster.cli.run_failing("volume", "resize", "a/db", "--size", "3GiB")
    volume = cluster.cli.run("volume", "resize", "a/db", "--size", 9 * MIB)
    assert (volume["size_bytes"], len(volume["segments"])) == (9 * MIB, 5)
    wait_until(lambda: connect_nbd(uri).get_size() == 9 * MIB, "the agent has the new size")
    handle = connect_nbd(uri)
    write_range(handle, data[3 * MIB:], 3 * MIB)

    server = volume["segments"][3]["mirror"]
    assert server not in list_servers(cluster.cli.run("volume", "move", "a/db", "--from", server))
    cluster.restart_processes("agent-1")
    assert read_range(handle, 9 * MIB) == data

    cluster.stop_processes(
        "agent-1", *(process.name for process in cluster.list_processes("controller")))
    cluster.start_processes("agent-1")
    assert read_range(connect_nbd(uri), 9 * MIB) == data


def test_move_off_a_server_that_lacks_the_first_segment(cluster: Cluster) -> None:
    volume = create_segmented_volume(cluster, "db", 4 * MIB, MIB)
    server = min(list_servers(volume) - {volume["primary"], volume["mirror"]})
    assert server not in list_servers(cluster.cli.run("volume", "move", "a/db", "--from", server))


def test_forced_detach_waits_for_every_segment(cluster: Cluster) -> None:
    segments = create_segmented_volume(cluster, "db", 4 * MIB, MIB)["segments"]
    handle = connect_nbd(cluster.attach_volume("a/db"))
    data = generate_data(4 * MIB)
    write_range(handle, data)
    pairs = [{segment["primary"], segment["mirror"]} for segment in segments]
    members = next(pair for pair in pairs if pair != pairs[0])
    cluster.kill_processes(*members)
    assert "not fenced until" in cluster.cli.run_failing(
        "volume", "detach", "a/db", "--force", "--retries", 1)
    assert cluster.get_volume("a/db")["attached_host"] == "agent-1"

    cluster.start_processes(*members)
    wait_until(lambda: not cluster.get_volume("a/db")["attached_host"], "the fence holds")
    for segment in segments:
        with pytest.raises(nbd.Error):
            write_range(handle, b"f" * 4096, segment["offset"])
    assert read_range(connect_nbd(cluster.attach_volume("a/db")), 4 * MIB) == data


def test_limit_bounds_the_sum_over_all_segments(shared_cluster: Cluster, volume_name: str) -> None:
    create_segmented_volume(shared_cluster, volume_name, 8 * MIB, MIB, "--iops", 100)
    handle = connect_nbd(shared_cluster.attach_volume(f"a/{volume_name}"))
    start_time = time.monotonic()
    for index in range(320):
        read_range(handle, 4 * KIB, index % 8 * MIB)
    assert time.monotonic() - start_time > 2  # The burst is 100 requests.


def test_largest_segment_count_can_be_attached(cluster: Cluster) -> None:
    create_segmented_volume(cluster, "db", 1024 * MIB, MIB)
    handle = connect_nbd(cluster.attach_volume("a/db"))
    write_range(handle, b"e" * 8192, 1023 * MIB - 4096)
    cluster.restart_processes("agent-1")
    assert read_range(handle, 8192, 1023 * MIB - 4096) == b"e" * 8192


def test_zone_setting_segments_only_large_volumes_that_name_no_layout(cluster: Cluster) -> None:
    api = Api.load(cluster.config_path)
    assert len(cluster.create_volume("before", 8 * MIB)["segments"]) == 1
    assert "1 MiB" in cluster.cli.run_failing(
        "layout", "set", "--zone", "a", "--segment-size", "4KiB")
    cluster.cli.run("layout", "set", "--zone", "a", "--segment-size", "2MiB", "--above", "4MiB")
    assert api.call("GET", "/v1/zones/a/default-layout") == {
        "segment_size_bytes": 2 * MIB, "threshold_bytes": 4 * MIB}
    assert len(cluster.create_volume("small", 4 * MIB)["segments"]) == 1
    assert len(cluster.create_volume("large", 8 * MIB)["segments"]) == 4
    assert len(create_segmented_volume(cluster, "whole", 8 * MIB, 0)["segments"]) == 1
    attachment = api.call("POST", "/v1/zones/a/volumes/large/attach", {"host": "h"})
    assert len(attachment["segments"]) == 4
    cluster.cli.run("layout", "set", "--zone", "a", "--segment-size", 0)
    assert len(cluster.create_volume("after", 8 * MIB)["segments"]) == 1


def test_exported_segments_concatenate_to_the_volume(cluster: Cluster, tmp_path: Path) -> None:
    create_segmented_volume(cluster, "db", 5 * MIB, 2 * MIB)
    data = generate_data(5 * MIB)
    write_range(connect_nbd(cluster.attach_volume("a/db")), data)
    volume = cluster.wait_for_health("a/db")
    cluster.stop_processes(*list_servers(volume))
    image = b""
    for index, segment in enumerate(volume["segments"]):
        path = tmp_path / f"{index}.raw"
        disk = cluster.get_process(segment["mirror"]).data_directory / "disk"
        command = ("volume", "export", volume["id"], "--disk", disk, "--output", path)
        if index == 0:
            assert "has 3 segments" in cluster.cli.run_failing(*command)
        cluster.cli.run(*command, "--segment", index)
        image += path.read_bytes()
    assert image == data


def test_idle_probes_take_nothing_from_the_iops_limit(start_cluster):
    cluster = start_cluster(servers_per_zone=2)
    cluster.cli.run("volume", "create", "db", "--zone", "a", "--size", "256MiB",
                    "--segment-size", "1MiB", "--iops", "200")
    handle = connect_nbd(cluster.attach_volume("db"))
    cluster.cli.run("volume", "set-limits", "db", "--iops", "5")
    cluster.run_dev("restart", "agent-1")
    # The agent probes every segment within 10 s. At 5 IOPS, that would take 50 s.
    deadline = time.monotonic() + 13
    while time.monotonic() < deadline:
        assert poll_command(handle, handle.aio_pread(nbd.Buffer(4096), 0), 15)
        time.sleep(0.5)
