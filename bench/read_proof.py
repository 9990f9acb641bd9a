"""Measures 4 KiB reads with and without `trust_lease_clock`, on two clusters in alternation."""

import argparse
import contextlib
import re
import subprocess
import tempfile
import time
from collections import defaultdict
from pathlib import Path
from typing import Any

from bench.measurement import format_range, print_header, print_row
from harness import Cluster, TenantLoad
from harness.api import Api

QUEUE_DEPTHS = (1, 32)
MODES = {"message": "false", "lease": "true"}


def attach_volume(cluster: Cluster) -> Any:
    """Returns an attach reply, with which the load generator uses the client library."""
    volume_id = cluster.create_volume("volume", "64MiB")["id"]
    return Api.load(cluster.config_path).call(
        "POST", f"/v1/volumes/{volume_id}/attach", {"host": "load"})


def count_sent_segments(cluster: Cluster) -> int:
    """The TCP segments with data that the servers have sent on their open connections."""
    pids = {str(process.pid) for process in cluster.list_processes("server")}
    text = subprocess.run(["ss", "-tinpHO"], capture_output=True, text=True, check=True).stdout
    return sum(int(count) for pid, count in re.findall(r"pid=(\d+).* data_segs_out:(\d+)", text)
               if pid in pids)


def measure_reads(
    cluster: Cluster, volumes: list[Any], queue_depth: int, seconds: int
) -> tuple[float, ...]:
    """Returns reads per second, the median and p99 in microseconds, and segments per read."""
    with TenantLoad(cluster, volumes, prefill="64MiB", write_fraction=0, request_size="4KiB",
                    block_skew=0, queue_depth=queue_depth, threads=1) as load:
        first_count = count_sent_segments(cluster)
        time.sleep(seconds)
        segment_count = count_sent_segments(cluster) - first_count
        report = load.stop()
    assert report["is_passed"]
    reads = report["summary"]["reads"]
    return (round(report["summary"]["iops"]), round(1e6 * reads["p50_seconds"]),
            round(1e6 * reads["p99_seconds"]), round(segment_count / reads["count"], 2))


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m bench.read_proof", description=__doc__)
    parser.add_argument("--directory", type=Path, help="where the data goes; /dev/shm for tmpfs")
    parser.add_argument("--repeat-count", type=int, default=3)
    parser.add_argument("--seconds", type=int, default=3, help="of each run")
    options = parser.parse_args()
    samples = defaultdict(list)
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(
            tempfile.TemporaryDirectory(prefix="bulkhead-bench-", dir=options.directory)))
        clusters = {mode: stack.enter_context(Cluster(
            directory / mode, zones=1, servers_per_zone=2, server_capacity="1GiB",
            set=[f"server.trust_lease_clock={value}"])) for mode, value in MODES.items()}
        volumes = {mode: [attach_volume(cluster)] for mode, cluster in clusters.items()}
        for queue_depth in QUEUE_DEPTHS * options.repeat_count:
            for mode, cluster in clusters.items():
                samples[queue_depth, mode].append(
                    measure_reads(cluster, volumes[mode], queue_depth, options.seconds))
    print_header("Queue depth", "Proof", "Reads/s", "p50, µs", "p99, µs", "Segments per read")
    for (queue_depth, mode), values in samples.items():
        print_row(str(queue_depth), mode, *map(format_range, zip(*values)))


if __name__ == "__main__":
    main()
