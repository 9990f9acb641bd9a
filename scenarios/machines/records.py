"""The files that the machines write and the report reads: one JSON value per line."""

import json
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

# Times are Unix seconds that advance with the monotonic clock, so a clock step does not move them.
CLOCK_OFFSET = time.time() - time.monotonic()


def get_time() -> float:
    return time.monotonic() + CLOCK_OFFSET


def append_record(directory: Path, kind: str, **fields: object) -> None:
    with open(directory / f"{kind}.jsonl", "a") as file:
        file.write(json.dumps(fields, separators=(",", ":")) + "\n")


def read_records(directory: Path, kind: str) -> Iterator[Any]:
    """Reads the files of all machines below `directory`."""
    for path in sorted(directory.rglob(f"{kind}.jsonl")):
        with open(path) as file:
            yield from map(json.loads, file)
