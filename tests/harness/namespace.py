"""Reaches the addresses of a cluster with netns=True, which name other hosts outside it."""

import ctypes
import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

CLONE_NEWNET = 0x40000000


@contextmanager
def enter_namespace(name: str) -> Iterator[None]:
    """Moves the calling thread. A socket stays in the namespace in which it was created."""
    libc = ctypes.CDLL(None, use_errno=True)

    def switch_to(descriptor: int) -> None:
        if libc.setns(descriptor, CLONE_NEWNET) != 0:
            raise OSError(ctypes.get_errno(), f"setns: {os.strerror(ctypes.get_errno())}")

    with open("/proc/thread-self/ns/net") as previous, open(Path("/run/netns", name)) as target:
        switch_to(target.fileno())
        try:
            yield
        finally:
            switch_to(previous.fileno())
