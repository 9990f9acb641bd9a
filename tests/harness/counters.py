"""Writes a counter to several volumes in turn, which shows whether their cuts are consistent."""

import contextlib
import struct
import threading
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor

from harness import KIB, Cluster, connect_nbd, read_range, wait_until

BLOCK_SIZE = 4 * KIB
PERSISTENT = ("--retries", 100, "--timeout", "60s")
Writer = Callable[[bytes], object]


def encode_counter(value: int) -> bytes:
    return struct.pack("<Q", value).ljust(BLOCK_SIZE, b"\1")


def read_counter(cluster: Cluster, name: str, offset: int = 0) -> int:
    """`name` is of a snapshot, or of a detached volume."""
    options = ["--read-only"] if "@" in name else []
    attachment = cluster.cli.run("volume", "attach", name, *options, *PERSISTENT)
    handle = connect_nbd(attachment["nbd_uri"])
    (value,) = struct.unpack("<Q", read_range(handle, 8, offset))
    handle.shutdown()
    cluster.cli.run("volume", "detach", name, "--force")
    return int(value)


def open_writer(uri: str, offset: int = 0) -> Writer:
    handle = connect_nbd(uri)
    return lambda data: handle.pwrite(data, offset)


@contextlib.contextmanager
def write_counters(writers: Sequence[Writer]) -> Iterator[list[int]]:
    """Writes each number through every writer in turn. Yields a list with the last complete one."""
    completed, stopping = [0], threading.Event()

    def run_writers() -> None:
        while not stopping.is_set():
            for write in writers:
                write(encode_counter(completed[0] + 1))
            completed[0] += 1

    with ThreadPoolExecutor() as executor:
        result = executor.submit(run_writers)
        try:
            wait_until(lambda: completed[0] > 0 or result.done(), "the first writes", 30)
            yield completed
        finally:
            stopping.set()
        result.result()


def check_counters(values: Sequence[int], minimum: int = 1) -> None:
    assert list(values) == sorted(values, reverse=True)
    assert minimum <= values[-1] >= values[0] - 1
