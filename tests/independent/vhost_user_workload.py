"""The client's workload through vhost-user-blk. Like QEMU, it keeps its requests while the agent
is away."""

import errno
import time

from harness.vhost_user_client import Command, Request, VhostUserDisk
from independent.client import Workload
from independent.record import DEVICE_ERROR, DISCONNECTED, UPDATE_KINDS, Kind, Operation

COMMANDS = {Kind.READ: Command.READ, Kind.WRITE: Command.WRITE, Kind.ZERO: Command.WRITE_ZEROES,
            Kind.TRIM: Command.DISCARD, Kind.FLUSH: Command.FLUSH}
RECONNECTION_INTERVAL_SECONDS = 0.05


class VhostUserWorkload(Workload):
    disk: VhostUserDisk | None = None
    is_connected = False

    def choose_request(self) -> tuple[Kind, int, int]:
        """A repeated write may follow one that overlapped it, so no guest has two in flight."""
        kind, first_cell, cell_count = super().choose_request()
        has_overlap = kind in UPDATE_KINDS and any(
            other.kind in UPDATE_KINDS and other.cells.start < first_cell + cell_count
            and first_cell < other.cells.stop for other in self.pending.values())
        return Kind.READ if has_overlap or kind not in COMMANDS else kind, first_cell, cell_count

    def has_capacity(self, kind: Kind) -> bool:
        return bool(self.disk and self.disk.has_free_slot()) and super().has_capacity(kind)

    def submit_operation(self, operation: Operation, offset: int, data: bytearray) -> None:
        def handle_answer(request: Request) -> None:
            self.complete_operation(
                operation, errno.EIO if request.status else 0, bytearray(request.data))
            if request.status:
                operation.error = DEVICE_ERROR

        assert self.disk
        self.disk.start_request(COMMANDS[operation.kind], offset, len(data),
                                bytes(data) if operation.kind == Kind.WRITE else b"", handle_answer)

    def open_connections(self) -> None:
        if not self.disk:
            self.disk, self.is_connected = VhostUserDisk(self.options.uri), True
        while self.unanswered_updates and self.disk.has_free_slot():
            update = self.unanswered_updates.pop()
            self.send_request(Kind.READ, update.first_cell, len(update.values))

    def abandon_connections(self, error: str = DISCONNECTED) -> None:
        if self.disk:
            self.disk.close()
        self.disk = None
        super().abandon_connections(error)

    def poll_connections(self, timeout_seconds: float) -> None:
        assert self.disk
        self.disk.poll_answers(min(timeout_seconds, RECONNECTION_INTERVAL_SECONDS))
        if self.is_connected and self.disk.is_connected():
            return
        self.is_connected = False
        try:
            self.disk.connect()
            self.is_connected = True
        except OSError:
            if self.is_draining:
                raise
            time.sleep(RECONNECTION_INTERVAL_SECONDS)
