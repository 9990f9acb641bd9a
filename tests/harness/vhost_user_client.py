"""A hypervisor and a virtio-blk driver in one, written from the specifications."""

import contextlib
import enum
import itertools
import mmap
import os
import select
import socket
import struct
import threading
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from os import eventfd, eventfd_read, eventfd_write  # type: ignore[attr-defined]

QUEUE_SIZE = 128
SECTOR_SIZE = 512
PAGE_SIZE = 4096
MAX_DATA_SIZE = 8 << 20
# A request's slot has its descriptor table, header and status in one page, and then its data.
SLOT_SIZE = PAGE_SIZE + MAX_DATA_SIZE
HEADER_OFFSET, STATUS_OFFSET = 2048, 3072
# A queue has a page for each of its three rings, and then a slot for each descriptor.
QUEUE_MEMORY_SIZE = 3 * PAGE_SIZE + QUEUE_SIZE * SLOT_SIZE
CLIENT_ADDRESS = 0x7000_0000_0000
NEXT_FLAG, WRITE_FLAG, INDIRECT_FLAG = 1, 2, 4
DESCRIPTOR = struct.Struct("<QIHH")
# Indirect descriptors, the event index, protocol features and version 1.
FEATURES = 1 << 28 | 1 << 29 | 1 << 30 | 1 << 32
LOG_FEATURE = 1 << 26
# Several queues, a shared log, acknowledgements, a back channel, the config and in-flight tracking.
PROTOCOL_FEATURES = 1 << 0 | 1 << 1 | 1 << 3 | 1 << 5 | 1 << 9 | 1 << 12
TIMEOUT_SECONDS = 120

Message = enum.IntEnum("Message", {
    "GET_FEATURES": 1, "SET_FEATURES": 2, "SET_OWNER": 3, "SET_MEM_TABLE": 5, "SET_LOG_BASE": 6,
    "SET_VRING_NUM": 8, "SET_VRING_ADDR": 9, "SET_VRING_BASE": 10, "GET_VRING_BASE": 11,
    "SET_VRING_KICK": 12, "SET_VRING_CALL": 13, "SET_PROTOCOL_FEATURES": 16,
    "SET_VRING_ENABLE": 18, "SET_BACKEND_REQ_FD": 21, "GET_CONFIG": 24, "GET_INFLIGHT_FD": 31,
    "SET_INFLIGHT_FD": 32})
Command = enum.IntEnum("Command", {
    "READ": 0, "WRITE": 1, "FLUSH": 4, "GET_ID": 8, "DISCARD": 11, "WRITE_ZEROES": 13})


def order_memory_accesses() -> None:
    """Taking a lock is an atomic instruction, which no later load passes."""
    threading.Lock().acquire()


@dataclass
class Request:
    buffers: list[tuple[int, int]]  # The address and the length of each part of a read's data.
    on_answer: Callable[["Request"], None] | None
    status: int | None = None
    data: bytes = b""


class Queue:
    def __init__(self, memory: mmap.mmap, index: int) -> None:
        self.index = index
        self.address = index * QUEUE_MEMORY_SIZE
        # The flags, the index, the entries and the event index, in units of 16 bits.
        self.available, self.used = (
            memoryview(memory)[start:start + size].cast("H") for start, size in (
                (self.address + PAGE_SIZE, 6 + 2 * QUEUE_SIZE),
                (self.address + 2 * PAGE_SIZE, 6 + 8 * QUEUE_SIZE)))
        self.kick, self.call = (eventfd(0, os.O_NONBLOCK) for _ in range(2))
        self.used_index = 0
        self.requests: dict[int, Request] = {}

    def get_slot_address(self, head: int) -> int:
        return self.address + 3 * PAGE_SIZE + head * SLOT_SIZE

    def publish_head(self, head: int) -> None:
        index = self.available[1]
        self.available[2 + index % QUEUE_SIZE] = head
        self.available[1] = (index + 1) & 0xffff
        order_memory_accesses()
        if self.used[-1] == index:
            eventfd_write(self.kick, 1)


class VhostUserDisk:
    """It waits for an interrupt before it looks for answers, so a lost one is a timeout."""

    def __init__(self, path: str, queue_count: int = 2, tracks_requests: bool = True) -> None:
        self.path = path
        self.tracks_requests = tracks_requests
        self.memory_file = os.memfd_create("guest")
        os.ftruncate(self.memory_file, queue_count * QUEUE_MEMORY_SIZE)
        self.memory = mmap.mmap(self.memory_file, 0)
        self.queues = [Queue(self.memory, index) for index in range(queue_count)]
        self.queue_cycle = itertools.cycle(self.queues)
        self.in_flight: tuple[bytes, list[int]] | None = None
        self.log: mmap.mmap | None = None  # During a migration, each start replaces it.
        self.socket = self.back_channel = socket.socket(socket.AF_UNIX)
        try:
            self.connect()
        except OSError:
            self.close()
            raise

    def close(self) -> None:
        self.socket.close()
        self.back_channel.close()
        for descriptor in (self.memory_file, *(self.in_flight[1] if self.in_flight else ()),
                           *(event for queue in self.queues for event in (queue.kick, queue.call))):
            os.close(descriptor)

    def send_message(self, message: int, payload: bytes = b"",
                     descriptors: Sequence[int] = ()) -> None:
        """Requests an acknowledgement, so that every message has a reply."""
        socket.send_fds(self.socket, [struct.pack("<III", message, 9, len(payload)) + payload],
                        descriptors)

    def receive_reply(self) -> tuple[bytes, list[int]]:
        data, descriptors, _, _ = socket.recv_fds(self.socket, 4096, 1)
        if not data:
            raise ConnectionResetError("the agent has closed the connection")
        return data[12:], descriptors

    def call(self, message: int, payload: bytes = b"", descriptors: Sequence[int] = ()) -> bytes:
        self.send_message(message, payload, descriptors)
        return self.receive_reply()[0]

    def connect(self) -> None:
        """After a disconnection, the agent takes the unanswered requests again."""
        self.socket.close()
        self.back_channel.close()
        self.socket = socket.socket(socket.AF_UNIX)
        self.socket.settimeout(TIMEOUT_SECONDS)
        self.socket.connect(self.path)
        self.features: int = struct.unpack("<Q", self.call(Message.GET_FEATURES))[0]
        self.call(Message.SET_PROTOCOL_FEATURES, struct.pack("<Q", PROTOCOL_FEATURES))
        self.call(Message.SET_OWNER)
        self.back_channel, peer = socket.socketpair()
        with peer:
            self.call(Message.SET_BACKEND_REQ_FD, b"", [peer.fileno()])
        self.start_queues()

    def start_queues(self) -> None:
        is_logged = self.log is not None
        self.call(Message.SET_FEATURES, struct.pack("<Q", FEATURES | is_logged * LOG_FEATURE))
        if self.tracks_requests and not self.in_flight:
            self.send_message(Message.GET_INFLIGHT_FD,
                              struct.pack("<QQHH4x", 0, 0, len(self.queues), QUEUE_SIZE))
            self.in_flight = self.receive_reply()
        if self.in_flight:
            self.call(Message.SET_INFLIGHT_FD, *self.in_flight)
        self.send_memory_table()
        for queue in self.queues:
            self.call(Message.SET_VRING_NUM, struct.pack("<II", queue.index, QUEUE_SIZE))
            self.call(Message.SET_VRING_BASE, struct.pack("<II", queue.index, queue.used[1]))
            self.send_addresses(queue, is_logged)
            self.call(Message.SET_VRING_KICK, struct.pack("<Q", queue.index), [queue.kick])
            self.call(Message.SET_VRING_CALL, struct.pack("<Q", queue.index), [queue.call])
            self.call(Message.SET_VRING_ENABLE, struct.pack("<II", queue.index, 1))
        if is_logged:
            self.send_log()

    def stop_queues(self) -> None:
        for queue in self.queues:
            self.call(Message.GET_VRING_BASE, struct.pack("<II", queue.index, 0))

    def drop_in_flight_file(self) -> None:
        """QEMU keeps it neither through a migration nor through a reset of the device."""
        if self.in_flight:
            os.close(self.in_flight[1][0])
        self.in_flight = None

    def finish_migration(self) -> None:
        """Continues as the destination's hypervisor, with the same memory and agent."""
        self.log = None
        self.drop_in_flight_file()
        self.connect()

    def reset_device(self) -> None:
        self.stop_queues()
        self.drop_in_flight_file()
        for queue in self.queues:
            self.memory[queue.address:queue.address + 3 * PAGE_SIZE] = bytes(3 * PAGE_SIZE)
            queue.used_index = 0
        self.start_queues()

    def send_memory_table(self) -> None:
        """The boundary between the two regions is within the data of the first request."""
        boundary = 5 * PAGE_SIZE
        regions = b"".join(struct.pack("<QQQQ", start, end - start, CLIENT_ADDRESS + start, start)
                           for start, end in ((0, boundary), (boundary, len(self.memory))))
        self.call(Message.SET_MEM_TABLE, struct.pack("<Q", 2) + regions, [self.memory_file] * 2)

    def send_addresses(self, queue: Queue, is_logged: bool) -> None:
        start = CLIENT_ADDRESS + queue.address
        self.call(Message.SET_VRING_ADDR, struct.pack(
            "<IIQQQQ", queue.index, is_logged, start, start + 2 * PAGE_SIZE, start + PAGE_SIZE,
            queue.address + 2 * PAGE_SIZE))

    def send_log(self) -> mmap.mmap:
        """Returns the log, which has a bit for each page."""
        size = len(self.memory) // PAGE_SIZE // 8 + 1
        with open(os.memfd_create("log"), "r+b") as file:
            file.truncate(size)
            self.call(Message.SET_LOG_BASE, struct.pack("<QQ", size, 0), [file.fileno()])
            self.log = mmap.mmap(file.fileno(), 0)
        return self.log

    def start_logging(self) -> mmap.mmap:
        log = self.send_log()
        self.call(Message.SET_FEATURES, struct.pack("<Q", FEATURES | LOG_FEATURE))
        for queue in self.queues:
            self.send_addresses(queue, is_logged=True)
        return log

    def get_size(self) -> int:
        reply = self.call(Message.GET_CONFIG, struct.pack("<III8x", 0, 8, 0))
        return int.from_bytes(reply[12:], "little") * SECTOR_SIZE

    def is_connected(self) -> bool:
        poller = select.poll()
        poller.register(self.socket, 0)
        return not poller.poll(0)

    def has_free_slot(self) -> bool:
        return all(len(queue.requests) < QUEUE_SIZE for queue in self.queues)

    def start_request(self, command: int, offset: int = 0, length: int = 0, data: bytes = b"",
                      on_answer: Callable[[Request], None] | None = None) -> Request:
        """The data is scattered: its first 1,000 bytes follow the others in memory."""
        if command in (Command.DISCARD, Command.WRITE_ZEROES):
            data = struct.pack("<QII", offset // SECTOR_SIZE, length // SECTOR_SIZE, 0)
        length = len(data) or length
        queue = next(self.queue_cycle)
        head = min(set(range(QUEUE_SIZE)) - queue.requests.keys())
        slot = queue.get_slot_address(head)
        first_length = min(length, 1000)
        buffers = [(slot + PAGE_SIZE + length - first_length, first_length),
                   (slot + PAGE_SIZE, length - first_length)]
        content = data[first_length:] + data[:first_length]
        self.memory[slot + PAGE_SIZE:slot + PAGE_SIZE + len(content)] = content
        struct.pack_into("<IIQ", self.memory, slot + HEADER_OFFSET, command, 0,
                         offset // SECTOR_SIZE)
        self.memory[slot + STATUS_OFFSET] = 0xff
        chain = [(slot + HEADER_OFFSET, 16, NEXT_FLAG),
                 *((*buffer, NEXT_FLAG | (0 if data else WRITE_FLAG)) for buffer in buffers),
                 (slot + STATUS_OFFSET, 1, WRITE_FLAG)]
        for index, descriptor in enumerate(chain):
            DESCRIPTOR.pack_into(self.memory, slot + 16 * index, *descriptor, index + 1)
        DESCRIPTOR.pack_into(
            self.memory, queue.address + 16 * head, slot, 16 * len(chain), INDIRECT_FLAG, 0)
        queue.requests[head] = request = Request([] if data else buffers, on_answer)
        queue.publish_head(head)
        return request

    def poll_answers(self, timeout_seconds: float) -> None:
        calls = select.select([queue.call for queue in self.queues], [], [], timeout_seconds)[0]
        for queue in self.queues:
            if queue.call not in calls:
                continue
            with contextlib.suppress(BlockingIOError):
                eventfd_read(queue.call)
            while queue.used[1] != queue.used_index:
                head = queue.used[2 + 4 * (queue.used_index % QUEUE_SIZE)]
                queue.available[-1] = queue.used_index = (queue.used_index + 1) & 0xffff
                order_memory_accesses()
                request = queue.requests.pop(head)  # Fails for a repeated answer.
                request.status = self.memory[queue.get_slot_address(head) + STATUS_OFFSET]
                request.data = b"".join(
                    self.memory[address:address + length] for address, length in request.buffers)
                if request.on_answer:
                    request.on_answer(request)

    def wait_for_answer(self, request: Request,
                        timeout_seconds: float = TIMEOUT_SECONDS) -> int | None:
        """Returns the request's status, or None after the timeout."""
        deadline = time.monotonic() + timeout_seconds
        while request.status is None and time.monotonic() < deadline:
            self.poll_answers(0.02)
        return request.status

    def run_request(self, command: int, offset: int = 0, length: int = 0,
                    data: bytes = b"") -> bytes:
        request = self.start_request(command, offset, length, data)
        status = self.wait_for_answer(request)
        assert status == 0, f"command {command} at offset {offset} has status {status}"
        return request.data

    def read_range(self, length: int, offset: int = 0) -> bytes:
        return self.run_request(Command.READ, offset, length)

    def write_range(self, data: bytes, offset: int = 0) -> None:
        self.run_request(Command.WRITE, offset, data=data)
