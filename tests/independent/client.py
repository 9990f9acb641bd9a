"""A client process that sends random overlapping requests and records the replies."""

import errno
import itertools
import multiprocessing
import pickle
import random
import select
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import nbd

from independent.layout import Layout
from independent.record import ABANDONED, DISCONNECTED, UPDATE_KINDS, ZERO_VALUE, Kind, Operation

CONTEXT = multiprocessing.get_context("spawn")
CONNECTION_COUNT = 2
# A full queue still takes a request at this interval, so that some are sent during every fault.
OVERFLOW_INTERVAL_SECONDS = 0.2
DRAIN_TIMEOUT_SECONDS = 120
HOT_BLOCK_COUNT = 12
SCAN_BLOCK_COUNT = 64
WRITE_COUNTER_BITS = 22
KIND_WEIGHTS = {Kind.READ: 45, Kind.WRITE: 47, Kind.ZERO: 3, Kind.TRIM: 3, Kind.FLUSH: 2,
                Kind.BLOCK_STATUS: 3}
KIND_INDEXES = {kind: index for index, kind in enumerate(Kind)}


@dataclass
class ClientOptions:
    index: int
    seed: int
    uri: str
    attachment: int
    layout: Layout
    size_bytes: int
    requests_per_second: float
    queue_depth: int
    should_fill: bool
    output_path: Path
    is_read_only: bool
    is_destination: bool
    cells_per_segment: int

    @property
    def segment_count(self) -> int:
        return (self.layout.get_cell_count(self.size_bytes) - 1) // self.cells_per_segment + 1


def connect_to_export(uri: str) -> Any:
    connection = nbd.NBD()
    connection.add_meta_context(nbd.CONTEXT_BASE_ALLOCATION)
    connection.connect_uri(uri)
    return connection


class Client:
    """Controls one client process."""

    def __init__(self, options: ClientOptions, workload_class: type["Workload"]) -> None:
        self.options = options
        self._should_stop = CONTEXT.RawValue("b", 0)
        # For each kind, the latest start of a request that has succeeded. Then the same for the
        # reads of each segment.
        self._success_starts = CONTEXT.RawArray("d", len(Kind) + options.segment_count)
        self._scan_count = CONTEXT.RawValue("i", 0)
        self._should_reconnect = CONTEXT.RawValue("b", 0)
        self._process = CONTEXT.Process(
            target=run_workload, daemon=True,
            args=(workload_class, options, self._should_stop, self._success_starts,
                  self._scan_count, self._should_reconnect))
        self._process.start()

    def has_succeeded_since(self, kind: Kind, start: float) -> bool:
        return bool(self._success_starts[KIND_INDEXES[kind]] > start)

    def list_segments_read_since(self, start: float) -> set[int]:
        return {index for index, read_start in enumerate(self._success_starts[len(Kind):])
                if read_start > start}

    def request_scan(self) -> None:
        """Makes the client read the whole volume, among its other requests."""
        self._scan_count.value += 1

    def request_reconnection(self) -> None:
        """Makes the client close its connections without waiting for replies, as an exit does."""
        self._should_reconnect.value = 1

    def stop(self) -> list[Operation]:
        self._should_stop.value = 1
        self._process.join(DRAIN_TIMEOUT_SECONDS + 10)
        self._process.kill()
        if self._process.exitcode != 0:
            raise RuntimeError(f"client {self.options.index} exited with {self._process.exitcode}")
        operations: list[Operation] = pickle.loads(self.options.output_path.read_bytes())
        return operations


class Workload:
    """It uses NBD."""

    def __init__(self, options: ClientOptions, success_starts: Any) -> None:
        self.options = options
        self.layout = options.layout
        self.success_starts = success_starts
        self.random = random.Random(options.seed)
        self.cell_count = self.layout.get_cell_count(options.size_bytes)
        self.write_ids = itertools.count((options.index << WRITE_COUNTER_BITS) + 1)
        self.operations: list[Operation] = []
        self.connections: list[Any] = []
        self.pending: dict[int, Operation] = {}
        self.last_send_times = {False: 0.0, True: 0.0}
        self.scan_requests: list[tuple[Kind, int, int]] = []
        self.unanswered_updates: list[Operation] = []
        self.is_draining = False

    def queue_scan(self, kind: Kind) -> None:
        step = SCAN_BLOCK_COUNT * self.layout.cells_per_block
        self.scan_requests += [(kind, cell, min(step, self.cell_count - cell))
                               for cell in range(0, self.cell_count, step)]

    def choose_request(self) -> tuple[Kind, int, int]:
        kind = self.random.choices(list(KIND_WEIGHTS), list(KIND_WEIGHTS.values()))[0]
        if self.options.is_read_only and kind in UPDATE_KINDS:
            kind = Kind.READ
        cells_per_block = self.layout.cells_per_block
        is_hot = self.random.random() < 0.5
        first_cell = self.random.randrange(
            HOT_BLOCK_COUNT * cells_per_block if is_hot else self.cell_count)
        block_limit = self.random.choices((1, 4, 20, 160), (60, 36, 3.5, 0.5))[0]
        cell_count = self.random.randint(1, block_limit * cells_per_block)
        if self.random.random() < 0.3:
            first_cell -= first_cell % cells_per_block
            cell_count += -cell_count % cells_per_block
        if kind == Kind.FLUSH:
            cell_count = 0
        return kind, first_cell, min(cell_count, self.cell_count - first_cell)

    def has_capacity(self, kind: Kind) -> bool:
        """Reads and updates have separate queues, so that reads go on while updates wait."""
        is_update = kind in UPDATE_KINDS
        depth = sum((operation.kind in UPDATE_KINDS) == is_update
                    for operation in self.pending.values())
        return (depth < self.options.queue_depth or
                time.monotonic() > self.last_send_times[is_update] + OVERFLOW_INTERVAL_SECONDS)

    def send_next_request(self) -> None:
        if self.scan_requests and self.has_capacity(self.scan_requests[0][0]):
            self.send_request(*self.scan_requests.pop(0))
            return
        request = self.choose_request()
        if self.has_capacity(request[0]):
            self.send_request(*request)

    def send_request(self, kind: Kind, first_cell: int, cell_count: int) -> None:
        offset = self.layout.get_offset(first_cell)
        length = self.layout.get_offset(first_cell + cell_count) - offset
        values = [next(self.write_ids) if kind == Kind.WRITE else ZERO_VALUE] * cell_count
        data = bytearray(
            self.layout.encode_cells(first_cell, values) if kind == Kind.WRITE else bytes(length))
        operation = Operation(kind, self.options.attachment, first_cell, values, time.monotonic(),
                              is_destination=self.options.is_destination)
        self.operations.append(operation)
        self.pending[id(operation)] = operation
        self.last_send_times[kind in UPDATE_KINDS] = operation.start
        self.submit_operation(operation, offset, data)

    def submit_operation(self, operation: Operation, offset: int, data: bytearray) -> None:
        kind, length = operation.kind, len(data)

        def handle_reply(error: Any) -> int:
            self.complete_operation(operation, error.value, data)
            return 1

        def handle_extents(context: str, start: int, entries: list[int], error: Any) -> int:
            self.record_zero_extents(operation, start, entries)
            return 0

        connection = self.random.choice(self.connections)
        flags = self.random.choice((0, 0, nbd.CMD_FLAG_FUA))
        if kind == Kind.READ:
            connection.aio_pread(data, offset, handle_reply)
        elif kind == Kind.WRITE:
            connection.aio_pwrite(data, offset, handle_reply, flags)
        elif kind == Kind.ZERO:
            connection.aio_zero(length, offset, handle_reply, flags)
        elif kind == Kind.TRIM:
            connection.aio_trim(length, offset, handle_reply, flags)
        elif kind == Kind.BLOCK_STATUS:
            connection.aio_block_status(length, offset, handle_extents, handle_reply)
        else:
            connection.aio_flush(handle_reply)

    def record_zero_extents(self, request: Operation, offset: int, entries: list[int]) -> None:
        """Records each extent that is reported as zeros as a read of zeros."""
        for length, flags in zip(entries[::2], entries[1::2]):
            cells = [cell for cell in request.cells if offset <= self.layout.get_offset(cell)
                     and self.layout.get_offset(cell + 1) <= offset + length]
            if cells and flags & nbd.STATE_ZERO:
                self.operations.append(Operation(
                    Kind.READ, request.attachment, cells[0], [ZERO_VALUE] * len(cells),
                    request.start, time.monotonic(), is_destination=request.is_destination))
            offset += length

    def complete_operation(self, operation: Operation, error_number: int, data: bytearray) -> None:
        if self.pending.pop(id(operation), None) is None:
            return
        operation.end = time.monotonic()
        if error_number == errno.ENOTCONN:
            operation.error = DISCONNECTED
            if operation.kind in UPDATE_KINDS:
                self.unanswered_updates.append(operation)
        elif error_number:
            operation.error = errno.errorcode[error_number]
        elif operation.kind == Kind.READ:
            operation.values = self.layout.decode_cells(
                operation.first_cell, len(operation.values), bytes(data))
        if not error_number:
            indexes = {KIND_INDEXES[operation.kind]}
            if operation.kind == Kind.READ:
                indexes |= {len(Kind) + cell // self.options.cells_per_segment
                            for cell in operation.cells}
            for index in indexes:
                self.success_starts[index] = max(self.success_starts[index], operation.start)

    def open_connections(self) -> None:
        """Then reads the ranges of unanswered updates, which must not change afterwards."""
        while len(self.connections) < CONNECTION_COUNT:
            connection = connect_to_export(self.options.uri)
            if connection.get_size() < self.options.size_bytes:
                raise RuntimeError(
                    f"export size {connection.get_size()} is below {self.options.size_bytes}")
            self.connections.append(connection)
        while self.unanswered_updates:
            update = self.unanswered_updates.pop()
            self.send_request(Kind.READ, update.first_cell, len(update.values))

    def abandon_connections(self, error: str = DISCONNECTED) -> None:
        for operation in list(self.pending.values()):
            self.complete_operation(operation, errno.ENOTCONN, bytearray())
            operation.error = error
        self.connections.clear()

    def poll_connections(self, timeout_seconds: float) -> None:
        by_descriptor = {connection.aio_get_fd(): connection for connection in self.connections}
        writers = [descriptor for descriptor, connection in by_descriptor.items()
                   if connection.aio_get_direction() & nbd.AIO_DIRECTION_WRITE]
        readable, writable, _ = select.select(list(by_descriptor), writers, [], timeout_seconds)
        for descriptor in {*readable, *writable}:
            by_descriptor[descriptor].poll(0)


def run_workload(workload_class: type[Workload], options: ClientOptions, should_stop: Any,
                 success_starts: Any, scan_count: Any, should_reconnect: Any) -> None:
    workload = workload_class(options, success_starts)
    workload.queue_scan(Kind.READ)
    if options.should_fill:
        workload.queue_scan(Kind.WRITE)
    started_scan_count = 0
    next_burst_time = 0.0
    while not should_stop.value:
        if started_scan_count < scan_count.value and not workload.scan_requests:
            started_scan_count = scan_count.value
            workload.queue_scan(Kind.READ)
        if should_reconnect.value:
            should_reconnect.value = 0
            workload.abandon_connections(ABANDONED)
        try:
            workload.open_connections()
            if time.monotonic() >= next_burst_time:
                burst_size = workload.random.randint(1, 2 * options.queue_depth)
                next_burst_time = time.monotonic() + burst_size / options.requests_per_second
                for _ in range(burst_size):
                    workload.send_next_request()
            workload.poll_connections(max(0.0, next_burst_time - time.monotonic()))
        except (nbd.Error, OSError):
            workload.abandon_connections()
            time.sleep(0.05)
    workload.is_draining = True
    deadline = time.monotonic() + DRAIN_TIMEOUT_SECONDS
    try:
        while workload.pending and time.monotonic() < deadline:
            workload.poll_connections(0.1)
    except (nbd.Error, OSError):
        pass  # The pending operations are recorded as disconnected, and judged by the checks.
    workload.abandon_connections()
    options.output_path.write_bytes(pickle.dumps(workload.operations))
