"""Writes that wait for an I/O limit take bounded memory."""

import nbd

from harness import MIB, connect_nbd, generate_data, wait_until
from harness.known_issue import check_promise, mark_known_issue, repeat_for
from harness.zone_load import attach_volumes
from test_stalled_writes import get_resident_bytes


def start_overwrite(handle, size):
    buffer = nbd.Buffer.from_bytearray(bytearray(generate_data(MIB, 1)))
    for offset in range(0, size, MIB):
        handle.aio_pwrite(buffer, offset)


@mark_known_issue("A server's memory grows with each volume whose writes wait for its I/O limit")
def test_throttled_volumes_keep_a_shard_within_its_memory_bound(start_cluster):
    cluster = start_cluster(servers_per_zone=2, server_capacity="512MiB", shards=1)
    handles = [connect_nbd(volume["nbd_uri"]) for volume in attach_volumes(cluster, 40)]
    for index in range(len(handles)):
        cluster.cli.run("volume", "set-limits", f"volume-{index}", "--bandwidth", "4KiB")
    cluster.cli.run("server", "maintenance", "a-server-2", "--zone", "a", "--restart-only")
    wait_until(lambda: all(cluster.get_volume(f"volume-{index}")["primary"] == "a-server-1"
                           for index in range(len(handles))), "one server has all primaries", 60)
    pid = cluster.get_process("a-server-1").pid
    initial_bytes = get_resident_bytes(pid)
    for handle in handles:
        start_overwrite(handle, 8 * MIB)
    for _ in repeat_for(20):
        while sum(handle.poll(0) for handle in handles):
            pass
        growth = (get_resident_bytes(pid) - initial_bytes) // MIB
        check_promise(growth < 200, f"the server grew by {growth} MiB; expected about 100")
