"""Reads the resource use of processes from /proc."""

import os
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path


@dataclass(frozen=True)
class Usage:
    # Counts the pages of shared libraries once in every process.
    resident_bytes: int
    cpu_seconds: float
    descriptor_count: int


def read_usage(pid: int | None) -> Usage:
    """All values are 0 for a process that is not running."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
        descriptor_count = len(os.listdir(f"/proc/{pid}/fd"))
    except (FileNotFoundError, ProcessLookupError, PermissionError):
        return Usage(0, 0, 0)
    user_ticks, system_ticks, resident_pages = int(fields[11]), int(fields[12]), int(fields[21])
    return Usage(resident_pages * os.sysconf("SC_PAGE_SIZE"),
                 (user_ticks + system_ticks) / os.sysconf("SC_CLK_TCK"), descriptor_count)


def measure_allocated_bytes(paths: Iterable[Path]) -> int:
    return sum(path.stat().st_blocks * 512 for path in paths if path.exists())
