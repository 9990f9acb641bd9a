"""Divides a volume into cells, and encodes a write's id in the data of each."""

import random
import struct
from dataclasses import dataclass

from independent.record import CORRUPT_VALUE, ZERO_VALUE

BLOCK_SIZE = 4096
HEADER = struct.Struct("<II")
POOL_PERIOD = 65521
RANDOM_POOL = random.Random(0).randbytes(POOL_PERIOD + BLOCK_SIZE)


@dataclass(frozen=True)
class Layout:
    """A cell is the smallest range that a client addresses. It never spans two blocks."""

    offsets_in_block: tuple[int, ...]

    @property
    def cells_per_block(self) -> int:
        return len(self.offsets_in_block)

    def get_offset(self, cell: int) -> int:
        block, index = divmod(cell, self.cells_per_block)
        return block * BLOCK_SIZE + self.offsets_in_block[index]

    def get_cell_count(self, size_bytes: int) -> int:
        return size_bytes // BLOCK_SIZE * self.cells_per_block

    def encode_cell(self, cell: int, value: int) -> bytes:
        length = self.get_offset(cell + 1) - self.get_offset(cell)
        if value == ZERO_VALUE:
            return bytes(length)
        start = (value * 7919 + cell * 104729) % POOL_PERIOD
        return HEADER.pack(value, cell) + RANDOM_POOL[start:start + length - HEADER.size]

    def encode_cells(self, first_cell: int, values: list[int]) -> bytes:
        return b"".join(self.encode_cell(*pair) for pair in enumerate(values, first_cell))

    def decode_cells(self, first_cell: int, cell_count: int, data: bytes) -> list[int]:
        """Returns each cell's write id, or CORRUPT_VALUE if any of its bytes is wrong."""
        values = []
        position = 0
        for cell in range(first_cell, first_cell + cell_count):
            value = HEADER.unpack_from(data, position)[0]
            expected = self.encode_cell(cell, value)
            values.append(value if data.startswith(expected, position) else CORRUPT_VALUE)
            position += len(expected)
        return values


BLOCK_LAYOUT = Layout((0,))
SECTOR_LAYOUT = Layout(tuple(range(0, BLOCK_SIZE, 512)))
UNALIGNED_LAYOUT = Layout((0, 13, 509, 1024, 2049, 4083))
