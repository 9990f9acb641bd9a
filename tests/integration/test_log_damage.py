"""A damaged last log batch, and the volumes that have no part in it."""

import os
import struct

import nbd

from harness import MIB, connect_nbd, poll_command, wait_until, write_range
from test_disk_faults import BLOCK_SIZE, get_disk_path, overwrite_disk

BATCH_HEADER = struct.Struct("<QQ")  # It begins with the log's salt and the batch's number.


def damage_last_batch(cluster, server, logged_block, byte_count):
    """Flips two bits in each of `byte_count` bytes, beginning with its records.

    `logged_block` is the first data block of any batch.
    """
    disk = get_disk_path(cluster, server).read_bytes()
    log_salt, _ = BATCH_HEADER.unpack_from(disk, disk.index(logged_block) - BLOCK_SIZE)
    headers = {offset: BATCH_HEADER.unpack_from(disk, offset)
               for offset in range(0, len(disk), BLOCK_SIZE)}
    batch_offsets = [offset for offset, header in headers.items() if header[0] == log_salt]
    offset = max(batch_offsets, key=headers.get) + 32
    overwrite_disk(cluster, server, offset,
                   bytes(byte ^ 0x11 for byte in disk[offset:offset + byte_count]))


def try_read_after_damage(start_cluster, byte_count):
    """Returns whether a volume is read on its primary, which has dropped another volume's batch."""
    cluster = start_cluster(servers_per_zone=2, server_capacity="32MiB")
    for name in ("db", "other"):
        cluster.create_volume(name, MIB)
    handle, other_handle = (connect_nbd(cluster.attach_volume(name)) for name in ("db", "other"))
    write_range(handle, b"data")

    def try_restart_with_damage():
        """A checkpoint may precede the kill, and the damaged batch is then not needed."""
        cluster.start()
        volume = cluster.wait_for_health("db")
        block = os.urandom(BLOCK_SIZE)
        write_range(other_handle, block)
        cluster.kill_processes(volume["primary"], volume["mirror"])
        damage_last_batch(cluster, volume["primary"], block, byte_count)
        cluster.start_processes(volume["primary"])
        return "is damaged and was dropped" in cluster.read_logs()[volume["primary"]]

    wait_until(try_restart_with_damage, "the primary has dropped its last batch", 300)
    return poll_command(handle, handle.aio_pread(nbd.Buffer(4), 0), 10)


def test_damaged_batch_of_another_volume_stops_no_read(start_cluster):
    assert try_read_after_damage(start_cluster, 1)
