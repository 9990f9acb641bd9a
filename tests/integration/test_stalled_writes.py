"""The writes of many volumes wait for a mirror."""

import re
import time
from pathlib import Path

import nbd

from harness import MIB, connect_nbd, generate_data, poll_command, read_range
from harness.zone_load import attach_volumes

WRITE_COUNT = 8  # Of 1 MiB, for each volume.


def get_resident_bytes(pid):
    return int(re.search(r"VmRSS:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) * 1024


def test_stalled_volumes_keep_a_shard_within_its_memory_bound(start_cluster):
    cluster = start_cluster(servers_per_zone=2, server_capacity="512MiB", shards=1)
    handles = [connect_nbd(volume["nbd_uri"]) for volume in attach_volumes(cluster, 40)]
    pid = cluster.get_process("a-server-1").pid
    initial_bytes = get_resident_bytes(pid)
    cluster.kill_processes("a-server-2")
    data = [generate_data(MIB, index) for index in range(WRITE_COUNT)]
    buffers = [nbd.Buffer.from_bytearray(bytearray(piece)) for piece in data]
    writes = [(handle, handle.aio_pwrite(buffer, index * MIB))
              for handle in handles for index, buffer in enumerate(buffers)]
    deadline = time.monotonic() + 10
    while time.monotonic() < deadline:
        while sum(handle.poll(0) for handle in handles):
            pass
        assert (get_resident_bytes(pid) - initial_bytes) // MIB < 200
        time.sleep(0.05)
    assert not any(handle.aio_command_completed(cookie) for handle, cookie in writes)

    cluster.start_processes("a-server-2")
    for handle, cookie in writes:
        assert poll_command(handle, cookie, 120)
    for handle in handles:
        assert read_range(handle, WRITE_COUNT * MIB) == b"".join(data)
