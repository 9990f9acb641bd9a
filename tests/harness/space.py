"""Fills volumes until their disks are full."""

import nbd

from harness import MIB, wait_until
from harness.cluster import Cluster
from harness.nbd_client import poll_command


def start_write(handle: nbd.NBD, data: bytes, offset: int) -> int:
    return int(handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(data)), offset))


def write_until_waiting(
    cluster: Cluster, name: str, handle: nbd.NBD, data: bytes, offset: int
) -> tuple[int, int | None]:
    """Returns the offset and the cookie of the write that waits for space, if one does."""
    while offset < len(data):
        cookie = start_write(handle, data[offset:offset + MIB], offset)
        if wait_until(lambda: (poll_command(handle, cookie, 0.2) and "done")
                      or (cluster.get_volume(name)["is_waiting_for_disk_space"] and "waiting"),
                      "the write completes or names its wait") == "waiting":
            return offset, cookie
        offset += MIB
    return offset, None
