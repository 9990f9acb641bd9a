"""Decides whether an image is a state that a crash could leave of a sequential writer's volume."""

import math
from dataclasses import dataclass

from independent.record import ZERO_VALUE


@dataclass
class Update:
    first_block: int
    values: list[int]
    acknowledged_at: float = math.inf  # Unix time.
    submitted_at: float = 0.0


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


def is_consistent_cut(updates: list[Update], image_values: list[int], start: float,
                      end: float) -> bool:
    """Whether the image of an initially blank volume is its state between `start` and `end`."""
    prefix_length = find_longest_prefix(
        [ZERO_VALUE] * len(image_values),
        [update for update in updates if update.submitted_at < end], image_values)
    return prefix_length is not None and prefix_length >= sum(
        update.acknowledged_at < start for update in updates)
