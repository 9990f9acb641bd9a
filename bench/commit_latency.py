"""Compares builds at queue depth 1 and under PostgreSQL, with standbys and wire encryption."""

import argparse
import shutil
import statistics
import subprocess
import tempfile
from collections import defaultdict
from functools import partial
from pathlib import Path

from bench.aged_set import wait_for_standbys
from bench.measurement import (
    Job, format_range, get_cpu_seconds, print_header, print_row, run_fio, run_with_build,
    set_standbys)
from bench.versions import Measurements
from harness import KIB, MIB, Cluster
from harness.postgresql import create_database

JOBS = [Job(f"{kind}-qd{depth}", f"rand{kind}", 4 * KIB, 1, depth)
        for depth in (1, 4, 32) for kind in ("write", "read")]


def count_wakeups(pids: list[int]) -> int:
    """The voluntary context switches of the threads that are still running."""
    return sum(int(line.split()[1]) for pid in pids
               for path in Path(f"/proc/{pid}/task").glob("*/status")
               for line in path.read_text().splitlines() if line.startswith("voluntary_ctxt"))


def measure_jobs(cluster: Cluster, uri: str, options: argparse.Namespace) -> Measurements:
    pids = [process.pid for role in ("server", "agent")
            for process in cluster.list_processes(role) if process.pid]
    for job in JOBS:
        if job.name not in options.jobs:
            continue
        wakeup_count, cpu_seconds = count_wakeups(pids), get_cpu_seconds(pids)
        sample = run_fio(job, [f"--uri={uri}"], options.seconds, "--ioengine=nbd")
        request_count = sample.iops * options.seconds
        yield f"{job.name}, mean us", sample.mean_us
        yield f"{job.name}, p99 us", sample.p99_us
        yield f"{job.name}, wakeups", (count_wakeups(pids) - wakeup_count) / request_count
        yield f"{job.name}, CPU us", 1e6 * (get_cpu_seconds(pids) - cpu_seconds) / request_count


def measure_pgbench(uri: str, options: argparse.Namespace) -> Measurements:
    with tempfile.TemporaryDirectory(prefix="bulkhead-postgresql-") as name:
        shutil.chown(name, "postgres")
        with create_database(uri, Path(name)) as (database, _):
            for count in options.client_counts:
                database.run("pgbench", f"--client={count}", f"--time={options.pgbench_seconds}",
                             "--builtin=simple-update", "--no-vacuum", "--log",
                             f"--log-prefix=clients-{count}")
                (path,) = Path(name).glob(f"clients-{count}.*")
                latencies = [int(line.split()[2]) for line in path.read_text().splitlines()]
                yield f"pgbench-c{count}, commits/s", len(latencies) / options.pgbench_seconds
                yield f"pgbench-c{count}, p99 us", statistics.quantiles(latencies, n=100)[-1]


def measure_build(options: argparse.Namespace) -> dict[str, float]:
    settings = [f'{role}.busy_poll="{options.busy_poll}"' for role in ("server", "agent")]
    with (tempfile.TemporaryDirectory(prefix="bulkhead-bench-", dir=options.directory) as directory,
          Cluster(Path(directory, "cluster"), zones=1, servers_per_zone=3, server_capacity="1GiB",
                  encryption="always", set=[*settings, *options.set]) as cluster):
        set_standbys(cluster, options.standbys)
        cluster.create_volume("volume", 256 * MIB)
        uri = cluster.attach_volume("volume")
        subprocess.run(["fio", "--name=fill", "--ioengine=nbd", f"--uri={uri}", "--rw=write",
                        "--bs=1M", "--iodepth=8", "--refill_buffers"],
                       check=True, capture_output=True)
        if options.standbys:
            wait_for_standbys(cluster)
        results = dict(measure_jobs(cluster, uri, options))
        return results | dict(measure_pgbench(uri, options) if options.client_counts else ())


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m bench.commit_latency", description=__doc__)
    job_names = [job.name for job in JOBS]
    parser.add_argument("--builds", nargs="+", type=Path, required=True, help="build directories")
    parser.add_argument("--directory", type=Path, help="where the data goes; /dev/shm for tmpfs")
    parser.add_argument("--repeat-count", type=int, default=3)
    parser.add_argument("--jobs", nargs="*", choices=job_names, default=job_names)
    parser.add_argument("--seconds", type=float, default=2, help="of each job")
    parser.add_argument("--client-counts", nargs="*", type=int, default=[1, 4],
                        help="of pgbench, which needs root")
    parser.add_argument("--pgbench-seconds", type=int, default=4)
    parser.add_argument("--busy-poll", default="0s", help="of the servers and the agent")
    parser.add_argument("--standbys", action=argparse.BooleanOptionalAction, default=True)
    parser.add_argument("--set", action="append", default=[], help="as for `bulkhead dev up`")
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    samples: dict[str, dict[Path, list[float]]] = defaultdict(lambda: defaultdict(list))
    for build in options.builds * options.repeat_count:
        for name, value in run_with_build(build, partial(measure_build, options)).items():
            samples[name][build].append(value)
    print_header("Measure", *map(str, options.builds))
    for name, samples_by_build in samples.items():
        print_row(name, *map(format_range, samples_by_build.values()))


if __name__ == "__main__":
    main()
