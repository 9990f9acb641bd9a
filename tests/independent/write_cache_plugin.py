"""An nbdkit plugin that serves a file through a volatile write cache.

Killing nbdkit is a power loss: a random part of what was not flushed has reached the file.
nbdkit serializes the callbacks, whose names it prescribes.
"""

import os
import random
import time

API_VERSION = 2
SECTOR_SIZE = 512
EARLY_WRITE_PROBABILITY = 0.3

parameters: dict[str, str] = {}
dirty_sectors: dict[int, bytes] = {}  # By offset.


def config(key: str, value: str) -> None:
    parameters[key] = value


def open(is_read_only: bool) -> int:
    return os.open(parameters["file"], os.O_RDWR)


def get_size(descriptor: int) -> int:
    return os.fstat(descriptor).st_size


def pread(descriptor: int, buffer: memoryview, offset: int, flags: int) -> None:
    os.preadv(descriptor, [buffer], offset)
    for start in range(0, len(buffer), SECTOR_SIZE):
        if sector := dirty_sectors.get(offset + start):
            buffer[start:start + SECTOR_SIZE] = sector


def pwrite(descriptor: int, buffer: bytearray, offset: int, flags: int) -> None:
    for start in range(0, len(buffer), SECTOR_SIZE):
        dirty_sectors[offset + start] = sector = bytes(buffer[start:start + SECTOR_SIZE])
        if random.random() < EARLY_WRITE_PROBABILITY:
            os.pwrite(descriptor, sector, offset + start)


def flush(descriptor: int, flags: int) -> None:
    time.sleep(float(parameters["flush_seconds"]))
    while dirty_sectors:
        offset, sector = dirty_sectors.popitem()
        os.pwrite(descriptor, sector, offset)
