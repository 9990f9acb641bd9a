"""Searches files for the data of cells, which an encrypted volume must not store."""

import contextlib
import os
from collections.abc import Iterator
from pathlib import Path

from independent.layout import BLOCK_SIZE, POOL_PERIOD, RANDOM_POOL

PATTERN_SIZE = 16
# Every cell of 4 KiB contains one of these. zstd stores their first occurrence verbatim.
PATTERNS = [RANDOM_POOL[offset:offset + PATTERN_SIZE]
            for offset in range(0, POOL_PERIOD + BLOCK_SIZE - PATTERN_SIZE, BLOCK_SIZE - 64)]
READ_SIZE = 1 << 20


def read_extents(path: Path) -> Iterator[bytes]:
    """Skips holes. Adjacent reads overlap by PATTERN_SIZE."""
    # SEEK_DATA fails after the last extent, and a running process may delete its file.
    with contextlib.suppress(OSError), open(path, "rb", buffering=0) as file:
        while True:
            start = file.seek(file.tell(), os.SEEK_DATA)
            end = file.seek(start, os.SEEK_HOLE)
            for offset in range(start, end, READ_SIZE):
                yield os.pread(file.fileno(), min(READ_SIZE + PATTERN_SIZE, end - offset), offset)


def list_plaintext_files(directory: Path) -> list[Path]:
    return [path for path in sorted(directory.rglob("*")) if path.is_file()
            and any(pattern in data for data in read_extents(path) for pattern in PATTERNS)]
