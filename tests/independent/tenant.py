"""A modeled volume whose writer runs in a thread, and may wait for as long as a fault lasts."""

import random
import threading
import time
from dataclasses import dataclass, field

import nbd

from harness.vhost_user_client import VhostUserDisk
from independent.client import connect_to_export
from independent.layout import BLOCK_LAYOUT, BLOCK_SIZE
from independent.modeled_volume import WRITE_IDS, ModeledVolume
from independent.record import ZERO_VALUE, Comparison, Kind
from independent.testbed import CHUNK_SIZE, NBD
from independent.vhost_user_workload import COMMANDS, RECONNECTION_INTERVAL_SECONDS

BLOCKS_PER_CHUNK = CHUNK_SIZE // BLOCK_SIZE
POLL_INTERVAL_SECONDS = 0.1
# The longest ones exceed the 1 MiB up to which a trim needs credit.
REQUEST_BLOCK_COUNTS = (1, 1, 3, 3, 20, 64, 200, 300)


class NbdDevice:
    def __init__(self, uri: str, is_aborted: threading.Event) -> None:
        self.uri = uri
        self.is_aborted = is_aborted
        self.connection: nbd.NBD | None = None

    def run_request(self, kind: Kind, offset: int, data: bytearray) -> None:
        """A read fills `data`. The request is repeated if the agent closes the connection."""
        while not self.is_aborted.is_set():
            try:
                connection = self.connection = self.connection or connect_to_export(self.uri)
                if kind in (Kind.READ, Kind.WRITE):
                    send = connection.aio_pread if kind == Kind.READ else connection.aio_pwrite
                    cookie = send(data, offset)
                else:
                    send = connection.aio_trim if kind == Kind.TRIM else connection.aio_zero
                    cookie = send(len(data), offset)
                while not self.is_aborted.is_set():
                    if connection.aio_command_completed(cookie):
                        return
                    connection.poll(int(1000 * POLL_INTERVAL_SECONDS))
            except nbd.Error:
                if self.connection and self.connection.aio_is_ready():
                    raise  # An I/O error.
                self.connection = None
                time.sleep(RECONNECTION_INTERVAL_SECONDS)
        raise InterruptedError(f"the {kind.value} at offset {offset} of {self.uri} has no reply")

    def close(self) -> None:
        self.connection = None


class VhostUserDevice:
    def __init__(self, path: str, is_aborted: threading.Event) -> None:
        self.disk = VhostUserDisk(path, queue_count=1)
        self.is_aborted = is_aborted

    def run_request(self, kind: Kind, offset: int, data: bytearray) -> None:
        """A read fills `data`. A restarted agent repeats the request by itself."""
        request = self.disk.start_request(COMMANDS[kind], offset, len(data),
                                          bytes(data) if kind == Kind.WRITE else b"")
        description = f"the {kind.value} at offset {offset} of {self.disk.path}"
        while self.disk.wait_for_answer(request, POLL_INTERVAL_SECONDS) is None:
            if self.is_aborted.is_set():
                raise InterruptedError(f"{description} has no reply")
            if not self.disk.is_connected():
                try:
                    self.disk.connect()
                except OSError:
                    time.sleep(RECONNECTION_INTERVAL_SECONDS)
        if request.status:
            raise OSError(f"{description} has status {request.status}")
        if kind == Kind.READ:
            data[:] = request.data

    def close(self) -> None:
        self.disk.close()


@dataclass
class Tenant(ModeledVolume):
    protocol: str = NBD
    is_aborted: threading.Event = field(default_factory=threading.Event)
    written_chunks: set[int] = field(default_factory=set)
    device: NbdDevice | VhostUserDevice | None = None

    def attach_volume(self) -> None:
        reply = self.testbed.cluster.run_client(
            "volume", "attach", self.id, "--protocol", self.protocol)
        self.device = (NbdDevice(reply["nbd_uri"], self.is_aborted) if self.protocol == NBD
                       else VhostUserDevice(reply["vhost_user_socket"], self.is_aborted))

    def detach_volume(self) -> None:
        if self.device:
            self.device.close()
        self.device = None
        super().detach_volume()

    def list_unwritten_chunks(self) -> list[int]:
        return [chunk for chunk in range((len(self.values) - 1) // BLOCKS_PER_CHUNK + 1)
                if chunk not in self.written_chunks]

    def run_request(self, kind: Kind, block: int, block_count: int) -> None:
        """Applies an update to the model too, and compares a read with it."""
        assert self.device
        blocks = range(block, min(block + block_count, len(self.values)))
        values = [next(WRITE_IDS) if kind == Kind.WRITE else ZERO_VALUE] * len(blocks)
        data = bytearray(BLOCK_LAYOUT.encode_cells(block, values))
        self.device.run_request(kind, block * BLOCK_SIZE, data)
        if kind == Kind.READ:
            values = BLOCK_LAYOUT.decode_cells(block, len(blocks), bytes(data))
            self.testbed.record.comparisons.append(Comparison(
                f"a read of {self.id} at {time.monotonic():.4f}",
                {index: (value, self.values[index]) for index, value in zip(blocks, values)
                 if value != self.values[index]}))
            return
        self.values[blocks.start:blocks.stop] = values
        if kind == Kind.WRITE:
            self.written_chunks.update(index // BLOCKS_PER_CHUNK for index in blocks)

    def write_unshared_chunk(self, generator: random.Random) -> None:
        """No snapshot has the chunk, so the write cannot wait for a snapshot's space."""
        self.run_request(
            Kind.WRITE, generator.choice(self.list_unwritten_chunks()) * BLOCKS_PER_CHUNK, 1)

    def write_new_chunk(self, generator: random.Random) -> None:
        """A chunk takes a whole row however little of it is written."""
        start = generator.choice(self.list_unwritten_chunks()) * BLOCKS_PER_CHUNK
        block = generator.randrange(start, min(start + BLOCKS_PER_CHUNK, len(self.values)))
        self.run_request(Kind.WRITE, block, generator.choice(REQUEST_BLOCK_COUNTS))

    def fill_volume(self, generator: random.Random, written_share: float) -> None:
        """Mixes in reads, overwrites, trims and zeroings."""
        while (self.list_unwritten_chunks()
               and len(self.written_chunks) * BLOCKS_PER_CHUNK < written_share * len(self.values)):
            self.write_new_chunk(generator)
            self.run_request(
                generator.choice((Kind.READ, Kind.READ, Kind.WRITE, Kind.TRIM, Kind.ZERO)),
                generator.randrange(len(self.values)), generator.choice(REQUEST_BLOCK_COUNTS))

    def compare_head(self) -> None:
        for block in range(0, len(self.values), 4 * BLOCKS_PER_CHUNK):
            self.run_request(Kind.READ, block, 4 * BLOCKS_PER_CHUNK)
