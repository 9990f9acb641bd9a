"""A volume whose only live replica has bad blocks in hundreds of chunks."""

import mmap
import re

from harness import KIB, connect_nbd, read_range, wait_until, write_range
from harness.metrics import read_metrics

BLOCK_SIZE = 4 * KIB
CHUNK_SIZE = 256 * KIB
CHUNK_COUNT = 300


def make_chunk(index):
    """Whole chunks skip the log, so the disk has each label once."""
    return f"label-{index:03}.".encode().ljust(CHUNK_SIZE, b"x")


def corrupt_labels(path):
    with path.open("r+b") as disk, mmap.mmap(disk.fileno(), 0) as content:
        offsets = [match.start() for match in re.finditer(rb"label-\d{3}\.", content)]
        for offset in offsets:
            content[offset] ^= 1
    assert len(offsets) == CHUNK_COUNT


def test_former_member_repairs_any_number_of_bad_blocks(start_cluster):
    cluster = start_cluster(metrics=True, servers_per_zone=3, server_capacity="128MiB")
    cluster.set_budget("0")
    volume = cluster.create_volume("volume", CHUNK_COUNT * CHUNK_SIZE)
    source, former_member = volume["primary"], volume["mirror"]
    handle = connect_nbd(cluster.attach_volume("volume"))
    for index in range(CHUNK_COUNT):
        write_range(handle, make_chunk(index), index * CHUNK_SIZE)
    cluster.kill_processes(former_member)
    corrupt_labels(cluster.get_process(source).data_directory / "disk")
    cluster.set_budget("20%")
    cluster.wait_for_health("volume", excluded_server=former_member)
    wait_until(lambda: cluster.get_volume("volume")["bad_block_count"] == CHUNK_COUNT,
               "the volume reports its bad blocks")
    assert f"{CHUNK_COUNT} bad blocks" in cluster.cli.run_text("volume", "show", "volume")

    cluster.start_processes(former_member)
    wait_until(lambda: read_metrics(cluster, former_member)["server_provisioned_bytes"] == 0,
               "the former member has been released")
    wait_until(lambda: cluster.get_volume("volume")["bad_block_count"] == 0,
               "the volume reports no bad block")
    cluster.kill_processes(former_member, source)
    for index in range(CHUNK_COUNT):
        assert read_range(handle, BLOCK_SIZE, index * CHUNK_SIZE) == make_chunk(index)[:BLOCK_SIZE]
