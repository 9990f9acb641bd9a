"""What a run observed. Times are seconds of the system-wide monotonic clock."""

import math
import sys
from dataclasses import dataclass, field
from enum import Enum

ZERO_VALUE = 0
CORRUPT_VALUE = -1
DISCONNECTED = "disconnected"
ABANDONED = "abandoned"
DEVICE_ERROR = "device error"  # The only error of virtio-blk.


class Kind(Enum):
    READ = "read"
    WRITE = "write"
    ZERO = "zero"
    TRIM = "trim"
    FLUSH = "flush"
    BLOCK_STATUS = "block_status"


UPDATE_KINDS = (Kind.WRITE, Kind.ZERO, Kind.TRIM)


@dataclass(slots=True)
class Operation:
    """An NBD request and its reply.

    `values` has one entry per cell: the id of the write whose data was sent or returned.
    `error` is None, an errno name, DEVICE_ERROR, DISCONNECTED if the agent closed the connection
    before its reply, or ABANDONED if the client did.
    """

    kind: Kind
    attachment: int
    first_cell: int
    values: list[int]
    start: float
    end: float = 0.0
    error: str | None = None
    is_snapshot: bool = False  # A read whose times are those of the snapshot's create.
    is_destination: bool = False  # Sent by the destination host of a live migration.

    @property
    def cells(self) -> range:
        return range(self.first_cell, self.first_cell + len(self.values))

    @property
    def is_acknowledged_update(self) -> bool:
        return self.kind in UPDATE_KINDS and self.error is None


@dataclass
class Membership:
    """A segment's configuration, as the API or etcd reported it between `start` and `end`."""

    start: float
    end: float
    epoch: int
    members: tuple[str, str]  # The primary and the mirror.
    segment_index: int = 0


@dataclass
class Fence:
    """A detach or a hand-back, first called at `start`, that first succeeded at `end`."""

    attachment: int
    start: float
    end: float
    is_destination: bool = False

    def covers_operation(self, operation: Operation) -> bool:
        return (operation.attachment == self.attachment
                and operation.is_destination == self.is_destination)


@dataclass
class Migration:
    """A live migration. Both of its hosts record their operations under `attachment`."""

    attachment: int
    is_source_writing: bool  # The source does not complete its writes before the handover.
    handover_start: float = math.inf
    hand_back_start: float = math.inf
    end: float = math.inf


@dataclass
class ServicePeriod:
    """A period during `fault` in which some request of this kind had to succeed."""

    kind: Kind
    start: float
    end: float
    fault: str


@dataclass
class VolumeHistory:
    cells_per_block: int
    operations: list[Operation] = field(default_factory=list)
    memberships: list[Membership] = field(default_factory=list)
    fences: list[Fence] = field(default_factory=list)
    service_periods: list[ServicePeriod] = field(default_factory=list)
    migrations: list[Migration] = field(default_factory=list)
    cells_per_segment: int = sys.maxsize
    # The samples of etcd, by segment index. `memberships` has those of the API.
    commits: dict[int, list[Membership]] = field(default_factory=dict)

    def group_memberships(self) -> dict[int, list[Membership]]:
        """By segment index."""
        groups: dict[int, list[Membership]] = {}
        for sample in self.memberships:
            groups.setdefault(sample.segment_index, []).append(sample)
        return groups

    def list_segment_indexes(self, operation: Operation) -> range:
        return range(operation.cells[0] // self.cells_per_segment,
                     operation.cells[-1] // self.cells_per_segment + 1)


@dataclass
class Interval:
    """A period that concerns the process named `process`."""

    process: str
    start: float
    end: float


@dataclass
class CounterSample:
    start: float
    end: float
    copied_bytes: int


@dataclass
class BudgetPeriod:
    """Samples of a byte counter while its limit was `bytes_per_second`."""

    bytes_per_second: int
    samples: list[CounterSample] = field(default_factory=list)


@dataclass
class ApiCall:
    name: str
    start: float
    end: float
    is_successful: bool


@dataclass
class Rejection:
    """The reply to a call to a zone whose control plane was hung. Status 0 means no reply."""

    seconds: float
    status: int
    retry_after: str | None


@dataclass
class Outcome:
    """The result of a management call, and the one that the documentation states."""

    description: str
    actual: object
    expected: object


@dataclass
class Comparison:
    """A whole image, compared with its model."""

    description: str
    differences: dict[int, tuple[int, int]]  # The actual and the expected write id, by block.


@dataclass
class KeptCopy:
    """A copy that waited for an operator."""

    volume_id: str
    server: str
    reason: str
    restarted_servers: set[str]  # In the episode in which it was found, or in the one before.
    is_from_disk_image: bool  # Its server was rolled back in one of those episodes.


@dataclass
class Record:
    volumes: dict[str, VolumeHistory] = field(default_factory=dict)
    # The process certainly did not run during these.
    downtimes: list[Interval] = field(default_factory=list)
    # The process may have been stopped, paused or starting during these.
    disruptions: list[Interval] = field(default_factory=list)
    budget_periods: list[BudgetPeriod] = field(default_factory=list)
    # The samples count the bytes on the recovery ports, and the limit is the whole budget.
    wire_periods: list[BudgetPeriod] = field(default_factory=list)
    healthy_zone_calls: list[ApiCall] = field(default_factory=list)
    # The first zone's control plane was hung and flooded with calls during these.
    sick_periods: list[Interval] = field(default_factory=list)
    rejections: list[Rejection] = field(default_factory=list)
    outcomes: list[Outcome] = field(default_factory=list)
    comparisons: list[Comparison] = field(default_factory=list)
    racks: dict[str, str] = field(default_factory=dict)
    etcd_loss_times: list[float] = field(default_factory=list)
    recovery_seconds: list[float] = field(default_factory=list)
    unexpected_exits: list[str] = field(default_factory=list)
    leaked_bytes: int = 0
    kept_copies: list[KeptCopy] = field(default_factory=list)
    fault_names: list[str] = field(default_factory=list)
    abort_reason: str | None = None
