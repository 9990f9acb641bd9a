"""Compares builds with standbys and wire encryption, with the processor time of each request."""

import argparse
import contextlib
import subprocess
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from bench.healthy_io import JOBS
from bench.measurement import (
    Job, format_range, get_cpu_seconds, print_header, print_row, run_fio, set_standbys)
from harness import KIB, MIB, Cluster, wait_until

VOLUME_COUNT = 8
JOBS_BY_NAME = {job.name: job for job in [*JOBS, Job("write-1x128", "randwrite", 4 * KIB, 1, 128)]}
DEFAULT_JOB_NAMES = ["write-8x32", "write-16k-8x32", "read-8x32", "write-1m", "read-1m",
                     "write-qd1", "read-qd1"]


@dataclass(frozen=True)
class Deployment:
    cluster: Cluster
    targets: list[str]
    server_pids: list[int]
    agent_pids: list[int]


def list_pids(cluster: Cluster, role: str) -> list[int]:
    return [process.pid for process in cluster.list_processes(role) if process.pid]


def wait_for_current_standbys(cluster: Cluster, count: int) -> None:
    """Version 0.4.0 does not count them, so there the copies must have ended."""
    def are_standbys_current() -> bool:
        status = cluster.get_recovery_status()
        if "current_standby_count" in status:
            return bool(status["current_standby_count"] == count)
        time.sleep(2)
        return bool(status["standby_count"] == count and status["copied_bytes_total"]
                    == cluster.get_recovery_status()["copied_bytes_total"])

    wait_until(are_standbys_current, f"{count} standbys are current", 120)


@contextlib.contextmanager
def deploy_build(build: Path, options: argparse.Namespace) -> Iterator[Deployment]:
    """Members fill half of the four servers, and standbys another quarter."""
    with (tempfile.TemporaryDirectory(prefix="bulkhead-bench-", dir=options.directory) as directory,
          Cluster(Path(directory, "cluster"), program=build.resolve() / "bin/bulkhead", zones=1,
                  servers_per_zone=4, server_capacity=VOLUME_COUNT * options.volume_mib * MIB,
                  encryption="always", set=options.set) as cluster):
        set_standbys(cluster, options.has_standbys)
        targets = []
        for index in range(VOLUME_COUNT):
            cluster.create_volume(f"volume-{index}", options.volume_mib * MIB)
            targets.append(f"--uri={cluster.attach_volume(f'volume-{index}')}")
            subprocess.run(["fio", "--name=fill", "--ioengine=nbd", targets[-1], "--rw=write",
                            "--bs=1M", "--iodepth=8", "--refill_buffers"],
                           check=True, capture_output=True)
        yield Deployment(
            cluster, targets, list_pids(cluster, "server"), list_pids(cluster, "agent"))


def measure_job(deployment: Deployment, job: Job, options: argparse.Namespace) -> dict[str, float]:
    def get_totals() -> tuple[float, float, int]:
        return (get_cpu_seconds(deployment.server_pids), get_cpu_seconds(deployment.agent_pids),
                deployment.cluster.get_recovery_status()["copied_bytes_total"])

    if options.has_standbys:
        wait_for_current_standbys(deployment.cluster, VOLUME_COUNT)
    initial_totals = get_totals()
    sample = run_fio(job, deployment.targets, options.seconds, "--ioengine=nbd")
    server_seconds, agent_seconds, _ = get_totals()
    time.sleep(options.pause_seconds)
    request_count = sample.iops * options.seconds
    return {"IOPS": sample.iops, "p99, us": sample.p99_us,
            "servers' CPU, us": 1e6 * (server_seconds - initial_totals[0]) / request_count,
            "agent's CPU, us": 1e6 * (agent_seconds - initial_totals[1]) / request_count,
            "KiB to standbys": (get_totals()[2] - initial_totals[2]) / KIB / request_count}


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m bench.data_path", description=__doc__)
    parser.add_argument("--builds", nargs="+", type=Path, required=True, help="build directories")
    parser.add_argument("--jobs", nargs="+", default=DEFAULT_JOB_NAMES, choices=JOBS_BY_NAME)
    parser.add_argument("--directory", type=Path, help="where the data goes; /dev/shm for tmpfs")
    parser.add_argument("--repeat-count", type=int, default=3)
    parser.add_argument("--seconds", type=float, default=3, help="of each job")
    parser.add_argument("--pause-seconds", type=float, default=2,
                        help="after each job, for the servers' reports and passes")
    parser.add_argument("--volume-mib", type=int, default=256)
    parser.add_argument("--no-standbys", dest="has_standbys", action="store_false")
    parser.add_argument("--set", action="append", default=[], metavar="ROLE.KEY=VALUE")
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    with contextlib.ExitStack() as stack:
        deployments = [stack.enter_context(deploy_build(build, options))
                       for build in options.builds]
        print_header("Job", *map(str, options.builds))
        for name in options.jobs:
            figures: dict[str, dict[int, list[float]]] = defaultdict(lambda: defaultdict(list))
            for index, deployment in list(enumerate(deployments)) * options.repeat_count:
                for label, value in measure_job(deployment, JOBS_BY_NAME[name], options).items():
                    figures[label][index].append(value)
            for label, values in figures.items():
                print_row(f"{name}, {label}", *map(format_range, values.values()))


if __name__ == "__main__":
    main()
