"""Measures the longest write stall while a server is drained or put into maintenance."""

import argparse
import tempfile
import time
from pathlib import Path

from bench.measurement import format_range, print_header, print_row
from harness import Cluster
from harness.zone_load import attach_volumes, start_load, verify_load

VOLUME_COUNT = 32
VOLUME_SIZE = "32MiB"
MINIMUM_LOAD_SECONDS = 3
# Each runs `server OPERATION`, except the control.
OPERATIONS = ("none", "maintenance", "drain")


def measure_operation(directory: Path, operation: str, budget: str) -> tuple[float, float]:
    """Returns the operation's duration in seconds, and the longest write stall in ms."""
    with Cluster(directory, zones=1, recovery_budget=budget) as cluster:
        volumes = attach_volumes(cluster, VOLUME_COUNT, VOLUME_SIZE)
        with start_load(cluster, volumes, prefill=VOLUME_SIZE) as load:
            started_at = time.monotonic()
            if operation != "none":
                cluster.cli.run("server", operation, "a-server-1", "--zone", "a")
            seconds = time.monotonic() - started_at
            time.sleep(max(1, MINIMUM_LOAD_SECONDS - seconds))
            return round(seconds, 2), 1000 * verify_load(load)


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m bench.planned_changes", description=__doc__)
    parser.add_argument("--directory", type=Path, help="where the data goes; /dev/shm for tmpfs")
    parser.add_argument("--budget", default="20%")
    parser.add_argument("--repeat-count", type=int, default=5)
    options = parser.parse_args()
    samples: dict[str, list[tuple[float, float]]] = {operation: [] for operation in OPERATIONS}
    with tempfile.TemporaryDirectory(prefix="bulkhead-bench-", dir=options.directory) as directory:
        for operation in OPERATIONS * options.repeat_count:
            samples[operation].append(
                measure_operation(Path(directory) / "cluster", operation, options.budget))
    print_header("Operation", "Duration, s", "Longest write stall, ms")
    for operation, values in samples.items():
        print_row(operation, *map(format_range, zip(*values)))


if __name__ == "__main__":
    main()
