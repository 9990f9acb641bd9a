"""Reaches the addresses of a cluster with netns=True, which name other hosts outside it."""

import ctypes
import os
import tomllib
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


def require_cluster_namespace(config_path: Path) -> None:
    """Raises ValueError if the cluster has namespaces and the calling thread is in none of them."""
    router = tomllib.loads(config_path.read_text()).get("network_namespace")
    if router and not any(path.samefile("/proc/thread-self/ns/net")
                          for path in Path("/run/netns").glob(f"{router}*")):
        raise ValueError(f"the addresses in {config_path} exist only in network namespace "
                         f"{router}; use enter_namespace or scenarios.operator_api.OperatorApi")
