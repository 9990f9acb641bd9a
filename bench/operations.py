"""Times what the fio jobs leave out: `python3 -m bench.operations --help`."""

import argparse
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from bench.measurement import (
    Job, Sample, format_range, get_cpu_seconds, get_resident_mib, print_header, print_row, run_fio)
from harness import GIB, KIB, MIB, Cluster, connect_nbd
from harness.api import ApiLoad

TIB = 1024 * GIB
REPEAT_COUNT = 3
IDLE_SECONDS = 4
SMALL_WRITE = Job("write-qd1", "randwrite", 4 * KIB, 1, 1)
SMALL_READ = Job("read-qd1", "randread", 4 * KIB, 1, 1)
LARGE_WRITES = Job("1 MiB writes", "write", MIB, 1, 16)
HOT_JOBS = [Job("4 KiB writes", "randwrite", 4 * KIB, 1, 128), LARGE_WRITES,
            Job("4 KiB reads", "randread", 4 * KIB, 1, 128), Job("1 MiB reads", "read", MIB, 1, 16)]


def measure_milliseconds(function: Callable[[], object]) -> float:
    start = time.monotonic()
    function()
    return (time.monotonic() - start) * 1000


def run_nbd_job(job: Job, uri: str, seconds: float, *options: str) -> Sample:
    return run_fio(job, [f"--uri={uri}"], seconds, "--ioengine=nbd", *options)


def print_latency(name: str, sample: Sample) -> None:
    print_row(name, f"mean {sample.mean_us:,.0f} us, p99 {sample.p99_us:,.0f} us")


def trim_volume(uri: str) -> None:
    handle = connect_nbd(uri)
    for offset in range(0, handle.get_size(), 2 * GIB):
        handle.trim(2 * GIB, offset)
    handle.shutdown()


def measure_large_volume(cluster: Cluster) -> None:
    durations: dict[str, list[float]] = {}

    def time_step(name: str, function: Callable[[], object]) -> None:
        durations.setdefault(name, []).append(measure_milliseconds(function))

    for index in range(REPEAT_COUNT):
        name = f"large-{index}"
        time_step("Start the CLI", partial(cluster.cli.run_text, "--version"))
        time_step("Create 1 TiB", partial(cluster.create_volume, name, TIB))
        time_step("Show", partial(cluster.get_volume, name))
        time_step("Attach", partial(cluster.attach_volume, name))
        uri = cluster.attach_volume(name)
        if index == 0:
            print_latency("4 KiB write to a fresh extent", run_nbd_job(SMALL_WRITE, uri, 3))
        run_nbd_job(LARGE_WRITES, uri, 1)
        time_step("Trim 1 TiB, 2 GiB at a time", partial(trim_volume, uri))
        time_step("Detach", partial(cluster.cli.run, "volume", "detach", name))
        time_step("Delete", partial(cluster.cli.run, "volume", "delete", name, "--purge"))
    for name, values in durations.items():
        print_row(name, f"{format_range(values)} ms")


def measure_neighbor(cluster: Cluster) -> None:
    """With two servers, both volumes have their replicas on the same two shards."""
    for name in ("quiet", "hot"):
        cluster.create_volume(name, 256 * MIB)
    quiet_uri, hot_uri = map(cluster.attach_volume, ("quiet", "hot"))
    for uri in (quiet_uri, hot_uri):
        run_nbd_job(LARGE_WRITES, uri, 1)
    for job in (SMALL_WRITE, SMALL_READ):
        print_latency(f"{job.name} alone", run_nbd_job(job, quiet_uri, 2))
        for hot_job in HOT_JOBS:
            with ThreadPoolExecutor() as pool:
                hot_run = pool.submit(run_nbd_job, hot_job, hot_uri, 2.5)
                sample = run_nbd_job(job, quiet_uri, 2)
                hot_rate = hot_run.result().iops * hot_job.request_size / MIB
            print_latency(f"... beside {hot_rate:,.0f} MiB/s of {hot_job.name}", sample)


def measure_attachments(cluster: Cluster, count: int) -> None:
    names = [f"small-{index}" for index in range(count)]
    with ThreadPoolExecutor(16) as pool:
        create_ms = measure_milliseconds(
            lambda: list(pool.map(partial(cluster.create_volume, size=MIB), names)))
        attach_ms = measure_milliseconds(lambda: list(pool.map(cluster.attach_volume, names)))
    print_row(f"Create, then attach {count:,}, 16 at a time",
              f"{create_ms:,.0f} ms, {attach_ms:,.0f} ms")
    time.sleep(10)  # Until the last checkpoint has ended and the buffer pools are trimmed.
    for name in ("agent-1", "a-server-1"):
        pid = cluster.get_process(name).pid or 0
        start_seconds = get_cpu_seconds([pid])
        time.sleep(IDLE_SECONDS)
        core_count = (get_cpu_seconds([pid]) - start_seconds) / IDLE_SECONDS
        print_row(f"Idle {name} afterwards",
                  f"{get_resident_mib(pid):.0f} MiB resident, {core_count:.1%} of a core")


def measure_listing(cluster: Cluster, count: int) -> None:
    with ApiLoad(cluster.config_path, "bulk", "--zone", "a", "--count", count,
                 "--size", MIB) as load:
        print_row(f"Create {count:,} more", f"{load.wait_for_result()['seconds'] * 1000:,.0f} ms")
    list_volumes = partial(cluster.cli.run_text, "volume", "list")
    durations = [measure_milliseconds(list_volumes) for _ in range(REPEAT_COUNT)]
    print_row("List all volumes", f"{format_range(durations)} ms")


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m bench.operations")
    parser.add_argument("--directory", type=Path, help="where the data goes; /dev/shm for tmpfs")
    parser.add_argument("--attachment-count", type=int, default=1000)
    parser.add_argument("--volume-count", type=int, default=40_000, help="for the listing")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="bulkhead-bench-", dir=options.directory) as directory:
        with Cluster(Path(directory) / "cluster", zones=1, servers_per_zone=2,
                     server_capacity=4 * TIB) as cluster:
            print_header("Operation", "Result")
            measure_large_volume(cluster)
            measure_neighbor(cluster)
            measure_attachments(cluster, options.attachment_count)
            measure_listing(cluster, options.volume_count)


if __name__ == "__main__":
    main()
