"""Reads the resource use of processes, and sets their share of the processors, in /proc."""

import os
from dataclasses import dataclass
from pathlib import Path


@dataclass(frozen=True)
class Usage:
    # Counts the pages of shared libraries once in every process.
    resident_bytes: int
    # Without the pages of files.
    private_bytes: int
    cpu_seconds: float
    descriptor_count: int


def read_usage(pid: int | None) -> Usage:
    """All values are 0 for a process that is not running."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
        page_counts = Path(f"/proc/{pid}/statm").read_text().split()
        descriptor_count = len(os.listdir(f"/proc/{pid}/fd"))
    except (FileNotFoundError, ProcessLookupError, PermissionError):
        return Usage(0, 0, 0, 0)
    user_ticks, system_ticks = int(fields[11]), int(fields[12])
    resident_bytes, shared_bytes = (
        int(count) * os.sysconf("SC_PAGE_SIZE") for count in page_counts[1:3])
    return Usage(resident_bytes, resident_bytes - shared_bytes,
                 (user_ticks + system_ticks) / os.sysconf("SC_CLK_TCK"), descriptor_count)


def set_session_niceness(pid: int | None, niceness: int) -> int:
    """Returns the previous value. Has no effect unless the kernel schedules by session."""
    path = Path(f"/proc/{pid}/autogroup")
    try:
        previous_niceness = int(path.read_text().split()[-1])
        path.write_text(str(niceness))
    except (FileNotFoundError, IndexError):
        return 0
    return previous_niceness


def measure_allocated_bytes(path: Path) -> int:
    """Returns 0 for a file that a fault has removed."""
    try:
        return path.stat().st_blocks * 512
    except FileNotFoundError:
        return 0
