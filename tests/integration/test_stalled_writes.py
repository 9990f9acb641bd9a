"""The writes of many volumes wait for a mirror, or for their I/O limits."""

import re
import time
from pathlib import Path

import nbd

from harness import MIB, connect_nbd, generate_data, poll_command, read_range, wait_until
from harness.zone_load import attach_volumes

WRITE_COUNT = 8  # Of 1 MiB, for each volume.


def get_resident_bytes(pid):
    return int(re.search(r"VmRSS:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) * 1024


def generate_pieces():
    return [generate_data(MIB, index) for index in range(WRITE_COUNT)]


def start_writes(handles):
    buffers = [nbd.Buffer.from_bytearray(bytearray(piece)) for piece in generate_pieces()]
    return [(handle, handle.aio_pwrite(buffer, index * MIB))
            for handle in handles for index, buffer in enumerate(buffers)]


def measure_growth_mib(handles, pid, initial_bytes):
    """Returns the peak of 10 s, in which `handles` send their requests."""
    peak_bytes = 0
    deadline = time.monotonic() + 10
    while time.monotonic() < deadline:
        while sum(handle.poll(0) for handle in handles):
            pass
        peak_bytes = max(peak_bytes, get_resident_bytes(pid))
        time.sleep(0.05)
    return (peak_bytes - initial_bytes) // MIB


def check_written_data(handles):
    for handle in handles:
        assert read_range(handle, WRITE_COUNT * MIB) == b"".join(generate_pieces())


def set_bandwidth(cluster, volume_count, bandwidth):
    for index in range(volume_count):
        cluster.cli.run("volume", "set-limits", f"volume-{index}", "--bandwidth", bandwidth)


def throttle_volumes_of_one_shard(cluster):
    """Returns the volumes' handles and the process id of their primary."""
    handles = [connect_nbd(volume["nbd_uri"]) for volume in attach_volumes(cluster, 40)]
    set_bandwidth(cluster, len(handles), "4KiB")
    cluster.cli.run("server", "maintenance", "a-server-2", "--zone", "a", "--restart-only")
    wait_until(lambda: all(cluster.get_volume(f"volume-{index}")["primary"] == "a-server-1"
                           for index in range(len(handles))), "one server has all primaries", 60)
    return handles, cluster.get_process("a-server-1").pid


def test_stalled_volumes_keep_a_shard_within_its_memory_bound(start_cluster):
    cluster = start_cluster(servers_per_zone=2, server_capacity="512MiB", shards=1)
    handles = [connect_nbd(volume["nbd_uri"]) for volume in attach_volumes(cluster, 40)]
    pid = cluster.get_process("a-server-1").pid
    initial_bytes = get_resident_bytes(pid)
    cluster.kill_processes("a-server-2")
    writes = start_writes(handles)
    assert measure_growth_mib(handles, pid, initial_bytes) < 200
    assert not any(handle.aio_command_completed(cookie) for handle, cookie in writes)

    cluster.start_processes("a-server-2")
    for handle, cookie in writes:
        assert poll_command(handle, cookie, 120)
    check_written_data(handles)


def test_throttled_volumes_keep_a_shard_within_its_memory_bound(start_cluster):
    cluster = start_cluster(servers_per_zone=2, server_capacity="512MiB", shards=1)
    handles, pid = throttle_volumes_of_one_shard(cluster)
    initial_bytes = get_resident_bytes(pid)
    writes = start_writes(handles)
    assert measure_growth_mib(handles, pid, initial_bytes) < 200

    # Each volume has seven writes left. Those that are sent again still obey the limit.
    started_at = time.monotonic()
    set_bandwidth(cluster, len(handles), "1MiB")
    for index, (handle, cookie) in enumerate(writes):
        assert poll_command(handle, cookie, 120)
        if index == WRITE_COUNT - 1:
            assert time.monotonic() - started_at > 5
    set_bandwidth(cluster, len(handles), "0")
    check_written_data(handles)
