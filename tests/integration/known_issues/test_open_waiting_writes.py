"""Writes that wait take bounded memory, delay no other request, and have their cause named."""

import re
from pathlib import Path

import nbd

from harness import MIB, connect_nbd, generate_data
from harness.known_issue import check_promise, mark_known_issue, repeat_for
from harness.zone_load import attach_volumes


def get_resident_bytes(pid):
    return int(re.search(r"VmRSS:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) * 1024


def start_overwrite(handle, size):
    buffer = nbd.Buffer.from_bytearray(bytearray(generate_data(MIB, 1)))
    for offset in range(0, size, MIB):
        handle.aio_pwrite(buffer, offset)


@mark_known_issue("A server's memory grows with each volume whose writes wait for a mirror")
def test_stalled_volumes_keep_a_shard_within_its_memory_bound(start_cluster):
    cluster = start_cluster(servers_per_zone=2, server_capacity="512MiB", shards=1)
    handles = [connect_nbd(volume["nbd_uri"]) for volume in attach_volumes(cluster, 40)]
    pid = cluster.get_process("a-server-1").pid
    initial_bytes = get_resident_bytes(pid)
    cluster.kill_processes("a-server-2")
    for handle in handles:
        start_overwrite(handle, 8 * MIB)
    for _ in repeat_for(90):
        while sum(handle.poll(0) for handle in handles):
            pass
        growth = (get_resident_bytes(pid) - initial_bytes) // MIB
        check_promise(growth < 200, f"the server grew by {growth} MiB; expected about 100")
