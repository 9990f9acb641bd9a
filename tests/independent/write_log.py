"""Decides whether an image is a state that a crash could leave of a sequential writer's volume."""

import math
from dataclasses import dataclass


@dataclass
class Update:
    first_block: int
    values: list[int]
    acknowledged_at: float = math.inf  # Unix time.


def find_longest_prefix(initial_values: list[int], updates: list[Update],
                        image_values: list[int]) -> int | None:
    """Returns how many updates the image has in full. It may have any blocks of the next one."""
    if len(image_values) != len(initial_values):
        return None
    differing_blocks = {block for block, value in enumerate(initial_values)
                        if value != image_values[block]}
    prefix_length = None
    for index, update in enumerate(updates):
        blocks = range(update.first_block, update.first_block + len(update.values))
        matching_blocks = {block for block, value in zip(blocks, update.values)
                           if value == image_values[block]}
        if differing_blocks <= matching_blocks:
            prefix_length = index
        differing_blocks.update(blocks)
        differing_blocks -= matching_blocks
    return prefix_length if differing_blocks else len(updates)
