"""Checks that the history of each cell is that of an atomic register.

Written values are unique, so the test of Gibbons and Korach applies: a write and the reads of its
value form a group, and a history is linearizable if no two groups must each precede the other.
Zeros are not unique. A read of zeros is matched with the zeroing that is most favorable to it.
"""

import bisect
import itertools
import math
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, replace

from independent.record import UPDATE_KINDS, ZERO_VALUE, Kind, Operation, VolumeHistory


@dataclass(slots=True)
class Group:
    """Operations that are adjacent in every linearization."""

    value: int
    earliest_end: float
    latest_start: float


def get_effect_deadline(update: Operation, operations: list[Operation],
                        last_attachment: int) -> float:
    """Returns the time after which `update` can no longer take effect on the cell.

    An unacknowledged update takes effect before any request that follows its failure, or never.
    No update takes effect after a later attachment has used the cell.
    """
    deadline = update.end
    if update.attachment == last_attachment:
        return deadline
    first_index = bisect.bisect_left(operations, update.start, key=lambda other: other.start)
    for index in range(first_index, len(operations)):
        other = operations[index]
        if other.start > deadline:
            break
        if other.error is None and other.attachment > update.attachment:
            deadline = min(deadline, other.end)
    return deadline


def get_supersession_time(cell: int, write: Operation, operations: list[Operation]) -> float:
    """Returns the first end of an operation that follows `write` and has another value."""
    return min((other.end for other in operations
                if other.error is None and other.values[cell - other.first_cell] != write.values[0]
                and (other.attachment > write.attachment
                     or (other.is_acknowledged_update and other.start > write.end))),
               default=math.inf)


def get_later_group(left: Group, right: Group) -> Group:
    return left if left.latest_start >= right.latest_start else right


class GroupIndex:
    def __init__(self, groups: list[Group]) -> None:
        self.groups = sorted(groups, key=lambda group: group.earliest_end)
        self.ends = [group.earliest_end for group in self.groups]
        self.latest_by_prefix = list(itertools.accumulate(self.groups, get_later_group))

    def find_conflict(self, earliest_end: float, latest_start: float, limit: int) -> Group | None:
        """Returns one of the first `limit` groups that both precedes and follows the given one."""
        count = min(limit, bisect.bisect_left(self.ends, latest_start))
        if count and self.latest_by_prefix[count - 1].latest_start > earliest_end:
            return self.latest_by_prefix[count - 1]
        return None


def find_cell_violation(cell: int, operations: list[Operation]) -> str | None:
    """`operations` are those that cover `cell`, sorted by start time."""
    last_attachment = max(operation.attachment for operation in operations)
    writes: dict[int, Operation] = {}
    groups: dict[int, Group] = {}
    zero_groups = []
    zeroing_starts = [-math.inf]
    zeroing_deadlines = [-math.inf]
    for update in operations:
        if update.kind not in UPDATE_KINDS:
            continue
        deadline = get_effect_deadline(update, operations, last_attachment)
        group = Group(update.values[0], deadline, update.start)
        if update.kind == Kind.WRITE:
            writes[group.value] = update
            groups[group.value] = group
            continue
        zeroing_starts.append(update.start)
        zeroing_deadlines.append(max(deadline, zeroing_deadlines[-1]))
        if update.error is None:
            zero_groups.append(group)

    effective_values = {value for value, write in writes.items() if write.error is None}
    zero_reads = []
    for read in operations:
        if read.kind != Kind.READ or read.error is not None:
            continue
        value = read.values[cell - read.first_cell]
        if value == ZERO_VALUE:
            zero_reads.append(read)
            zero_groups.append(Group(value, read.end, read.start))
            continue
        if value not in writes or read.end < writes[value].start:
            return f"the read at {read.start:.4f} returned value {value}, which was not written"
        effective_values.add(value)
        groups[value].earliest_end = min(groups[value].earliest_end, read.end)
        groups[value].latest_start = max(groups[value].latest_start, read.start)

    for value in effective_values:
        write = writes[value]
        if write.error is not None and (
                groups[value].latest_start > get_supersession_time(cell, write, operations)):
            return f"the unacknowledged write {value} was read after it had been superseded"

    written_groups = [groups[value] for value in effective_values]
    index = GroupIndex(written_groups + zero_groups)
    for position, group in enumerate(index.groups):
        if conflict := index.find_conflict(group.earliest_end, group.latest_start, position):
            return f"{group} and {conflict} each precede the other"
    index = GroupIndex(written_groups)
    for read in zero_reads:
        deadline = zeroing_deadlines[bisect.bisect_right(zeroing_starts, read.end) - 1]
        if conflict := index.find_conflict(deadline, read.start, len(written_groups)):
            return f"the read at {read.start:.4f} returned zeros after {conflict}"
    return None


def narrow_snapshots(operations: list[Operation]) -> Iterator[Operation]:
    """A crash-consistent snapshot reads all cells after the start of every write that it has."""
    starts = {write.values[0]: write.start for write in operations if write.kind == Kind.WRITE}
    for operation in operations:
        if operation.is_snapshot:
            latest_start = max(starts.get(value, -math.inf) for value in operation.values)
            yield replace(operation, start=max(operation.start, latest_start))
        else:
            yield operation


def find_register_violations(history: VolumeHistory) -> Iterator[str]:
    operations_by_cell = defaultdict(list)
    for operation in sorted(narrow_snapshots(history.operations),
                            key=lambda operation: operation.start):
        if operation.kind != Kind.BLOCK_STATUS:  # Its extents of zeros are recorded as reads.
            for cell in operation.cells:
                operations_by_cell[cell].append(operation)
    for cell, operations in sorted(operations_by_cell.items()):
        if violation := find_cell_violation(cell, operations):
            yield f"cell {cell}: {violation}"


def find_torn_blocks(history: VolumeHistory) -> Iterator[str]:
    """Finds reads in which two writes each overwrote the other within one block."""
    cells_by_value = {
        write.values[0]: write.cells for write in history.operations if write.kind == Kind.WRITE}
    for read in history.operations:
        if read.kind != Kind.READ or read.error is not None:
            continue
        for cell, (left, right) in enumerate(itertools.pairwise(read.values), read.first_cell + 1):
            if (left != right and cell % history.cells_per_block != 0
                    and cell in cells_by_value.get(left, ())
                    and cell - 1 in cells_by_value.get(right, ())):
                yield f"the read at {read.start:.4f} mixes writes {left} and {right} at cell {cell}"
