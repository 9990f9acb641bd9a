import random
import time

import nbd

REQUEST_SIZE = 1024 * 1024


def connect_nbd(uri: str) -> nbd.NBD:
    handle = nbd.NBD()
    handle.connect_uri(uri)
    return handle


def generate_data(size: int, seed: int = 0) -> bytes:
    """Returns incompressible bytes that depend only on `seed`."""
    return random.Random(seed).randbytes(size)


def poll_command(handle: nbd.NBD, cookie: int, timeout_seconds: float) -> bool:
    """Returns whether an aio command completes in time. Raises nbd.Error if it fails."""
    deadline = time.monotonic() + timeout_seconds
    while not handle.aio_command_completed(cookie):
        if time.monotonic() > deadline:
            return False
        handle.poll(20)
    return True


def write_range(handle: nbd.NBD, data: bytes, offset: int = 0, timeout_seconds: float = 60) -> None:
    """Unlike pwrite, takes any length, and raises TimeoutError instead of hanging."""
    for start in range(0, len(data), REQUEST_SIZE):
        buffer = nbd.Buffer.from_bytearray(bytearray(data[start:start + REQUEST_SIZE]))
        if not poll_command(handle, handle.aio_pwrite(buffer, offset + start), timeout_seconds):
            raise TimeoutError(f"the write at offset {offset + start} did not complete")


def read_range(handle: nbd.NBD, size: int, offset: int = 0, timeout_seconds: float = 60) -> bytes:
    """Unlike pread, takes any length, and raises TimeoutError instead of hanging."""
    data = bytearray()
    for start in range(0, size, REQUEST_SIZE):
        buffer = nbd.Buffer(min(REQUEST_SIZE, size - start))
        if not poll_command(handle, handle.aio_pread(buffer, offset + start), timeout_seconds):
            raise TimeoutError(f"the read at offset {offset + start} did not complete")
        data += buffer.to_bytearray()
    return bytes(data)
