"""Measures snapshots and clones through the API, the command line, the library and NBD."""

import argparse
import collections
import os
import statistics
import subprocess
import tempfile
import time
import uuid
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from bench.measurement import Job, format_range, print_header, print_row, run_fio
from harness import (
    BINARY_DIRECTORY, GIB, KIB, MIB, Cluster, connect_nbd, read_range, wait_until, write_range)
from harness.api import Api
from harness.fio import FioJob

TIB = 1024 * GIB
BLOCK = os.urandom(4 * KIB)
CHUNK_SIZE = 256 * KIB
IO_JOBS = [Job("4 KiB uniform writes, depth 32", "randwrite", 4 * KIB, 1, 32),
           Job("4 KiB Zipf writes, depth 32", "randwrite", 4 * KIB, 1, 32, is_skewed=True),
           Job("4 KiB writes, depth 1", "randwrite", 4 * KIB, 1, 1),
           Job("4 KiB reads, depth 32", "randread", 4 * KIB, 1, 32),
           Job("4 KiB reads, depth 1", "randread", 4 * KIB, 1, 1),
           Job("1 MiB reads, depth 8", "read", MIB, 1, 8)]

Interval = tuple[float, float]


def time_call(function: Callable[..., object], *arguments: object) -> Interval:
    started_at = time.monotonic()
    function(*arguments)
    return started_at, time.monotonic()


def list_milliseconds(intervals: list[Interval]) -> list[float]:
    return [1000 * (end - start) for start, end in intervals]


def fill_volume(uri: str, size: int, stride: int = 0) -> None:
    """Writes random data to all of `size`, or with a `stride` one block at each multiple of it."""
    pattern = f"write:{stride - len(BLOCK)}" if stride else "write"
    with FioJob(uri, rw=pattern, bs=len(BLOCK) if stride else MIB, bsrange=None, size=size,
                io_size=size // stride * len(BLOCK) if stride else size, verify=None,
                verify_backlog=None, refill_buffers=1) as job:
        job.wait_for_report(timeout_seconds=900)


def post_until_done(api: Api, path: str, body: Any) -> Any:
    headers = {"Idempotency-Key": uuid.uuid4().hex}
    while (response := api.send("POST", path, body, headers)).status in (429, 503):
        time.sleep(0.1)
    if response.status >= 400:
        raise RuntimeError(f"POST {path} returned {response.status}: {response.body}")
    return response.body


def write_until(uri: str, size: int, deadline: float, trace_path: Path) -> None:
    """Logs the completion time and latency of each write. fio keeps Python's delays out of them."""
    with FioJob(uri, bs=len(BLOCK), bsrange=None, size=size, iodepth=4, verify=None,
                verify_backlog=None, time_based=1, runtime=f"{deadline - time.monotonic():.0f}",
                write_lat_log=trace_path, log_unix_epoch=1, norandommap=1) as job:
        job.wait_for_report()


def find_longest_writes(trace_path: Path, windows: list[Interval]) -> list[float]:
    """Returns, for each window, the latency in ms of the slowest write that overlaps it."""
    clock_offset = time.time() - time.monotonic()
    longest = [0.0] * len(windows)
    for line in trace_path.with_name(trace_path.name + "_lat.1.log").open():
        end_ms, latency_ns = map(int, line.split(",")[:2])
        end = end_ms / 1000 - clock_offset
        for index, (window_start, window_end) in enumerate(windows):
            if end >= window_start and end - latency_ns / 1e9 <= window_end:
                longest[index] = max(longest[index], latency_ns / 1e6)
    return longest


def measure_snapshot_delay(directory: Path, options: argparse.Namespace) -> None:
    """Each snapshot's window is followed by an equal one without a snapshot, as the control."""
    window_seconds = 0.25
    print_header("Volume", "Snapshot call, ms", "Slowest write beside it, ms", "... in the control",
                 *(f"Clone and first write, {name}, ms" for name in CLONE_METHODS))
    with Cluster(directory / "cluster", zones=1, servers_per_zone=4,
                 server_capacity=32 * TIB) as cluster:
        api = Api.load(cluster.config_path)
        large_name = f"1 TiB, with data in {options.large_gib} GiB"
        for number, (name, size, segment_size, written_size, stride) in enumerate((
                ("64 MiB, full", 64 * MIB, 0, 64 * MIB, 0), ("1 GiB, full", GIB, 0, GIB, 0),
                (large_name, TIB, 0, options.large_gib * GIB, CHUNK_SIZE),
                ("256 MiB in 16 segments, full", 256 * MIB, 16 * MIB, 256 * MIB, 0))):
            volume = cluster.cli.run("volume", "create", f"db-{number}", "--zone", "a",
                                     "--size", size, "--segment-size", segment_size)
            uri = cluster.attach_volume(volume["id"])
            fill_volume(uri, written_size, stride)
            path = f"/v1/volumes/{volume['id']}/snapshots"
            calls, windows = [], []
            deadline = time.monotonic() + 3 + 4 * window_seconds * options.snapshot_count
            with ThreadPoolExecutor() as executor:
                load = executor.submit(write_until, uri, min(written_size, 256 * MIB), deadline,
                                       directory / "trace")
                time.sleep(1.5)
                for index in range(options.snapshot_count):
                    calls.append(time_call(api.call, "POST", path, {"name": f"s{index}"}))
                    time.sleep(window_seconds)
                    windows.append((calls[-1][0], time.monotonic()))
                    windows.append(time_call(time.sleep, windows[-1][1] - windows[-1][0]))
                load.result()
            longest = find_longest_writes(directory / "trace", windows)
            clone_times = [[time_clone(cluster, method, volume) for _ in range(5)]
                           for method in CLONE_METHODS.values()]
            print_row(name, format_range(list_milliseconds(calls)), format_range(longest[::2]),
                      format_range(longest[1::2]), *map(format_range, clone_times))
            cluster.cli.run("volume", "detach", volume["id"])
            cluster.cli.run("volume", "delete", volume["id"], "--purge")


def create_clone(api: Api, source: Any, name: str) -> Any:
    return post_until_done(api, "/v1/zones/a/volumes", {
        "name": name, "size_bytes": source["size_bytes"],
        "source": {"volume_id": source["id"], "snapshot": "s0"}})


def write_through_nbd(cluster: Cluster, name: str) -> None:
    handle = connect_nbd(cluster.attach_volume(name))
    write_range(handle, BLOCK)
    handle.shutdown()


def clone_through_api(cluster: Cluster, source: Any, name: str) -> None:
    write_through_nbd(cluster, create_clone(Api.load(cluster.config_path), source, name)["id"])


def clone_through_cli(cluster: Cluster, source: Any, name: str) -> None:
    cluster.cli.run("volume", "create", name, "--zone", "a", "--from-snapshot",
                    source["name"] + "@s0")
    write_through_nbd(cluster, name)


def clone_through_library(cluster: Cluster, source: Any, name: str) -> None:
    """Runs the three example programs, of which the first also takes a snapshot."""
    def run_example(program: str, *arguments: str | Path) -> str:
        return subprocess.check_output([BINARY_DIRECTORY / program, *arguments], text=True).strip()

    clone_id = run_example("clone_volume", cluster.config_path, source["id"], name)
    attachment_path = cluster.directory / "attachment.json"
    attachment_path.write_text(run_example("attach_volume", cluster.config_path, clone_id))
    run_example("increment_counter", attachment_path,
                cluster.get_process("agent-1").config_path.parent)


CLONE_METHODS = {"API": clone_through_api, "command line": clone_through_cli,
                 "library": clone_through_library}


def time_clone(cluster: Cluster, method: Callable[[Cluster, Any, str], None], source: Any) -> float:
    """Returns the ms from the create until the first write, with the attach, is acknowledged."""
    name = "clone-" + uuid.uuid4().hex
    milliseconds, = list_milliseconds([time_call(method, cluster, source, name)])
    cluster.cli.run("volume", "detach", name, "--force")
    cluster.cli.run("volume", "delete", name, "--purge")
    return milliseconds


def measure_io(directory: Path, options: argparse.Namespace) -> None:
    """Both volumes get the same writes, which on one of them are separated by 100 snapshots."""
    size = options.io_mib * MIB
    with Cluster(directory / "cluster", zones=1, servers_per_zone=2,
                 server_capacity=32 * size) as cluster:
        api = Api.load(cluster.config_path)
        volumes = [cluster.create_volume(name, size) for name in ("plain", "snapshotted")]
        uris = [cluster.attach_volume(volume["id"]) for volume in volumes]
        for uri in uris:
            fill_volume(uri, size)
        for index in range(100):
            for uri in uris:
                with FioJob(uri, bs=len(BLOCK), bsrange=None, size=size, number_ios=size // MIB,
                            random_distribution="zipf:0.99", randseed=index + 1, verify=None,
                            verify_backlog=None) as job:
                    job.wait_for_report()
            api.call("POST", f"/v1/volumes/{volumes[1]['id']}/snapshots", {"name": f"s{index}"})
        print_header("Job", "No snapshot, IOPS", "100 snapshots, IOPS", "Ratio of the medians")
        for io_job in sorted(IO_JOBS, key=lambda entry: entry.is_write):
            rates: tuple[list[float], list[float]] = ([], [])
            for index in (0, 1, 1, 0) * options.repeat_count:
                rates[index].append(run_fio(io_job, [f"--uri={uris[index]}"], options.seconds,
                                            "--ioengine=nbd").iops)
            print_row(io_job.name, *map(format_range, rates),
                      f"{statistics.median(rates[1]) / statistics.median(rates[0]):.2f}")


def measure_spreading(directory: Path, options: argparse.Namespace) -> None:
    size = options.image_mib * MIB
    with Cluster(directory / "cluster", zones=1, servers_per_zone=options.servers,
                 server_capacity=128 * size) as cluster:
        api = Api.load(cluster.config_path)
        api.call("PATCH", "/v1/zones/a/recovery", {"is_standby_enabled": options.standbys})
        image = cluster.create_volume("image", size)
        uri = cluster.attach_volume("image")
        fill_volume(uri, size)
        api.call("POST", f"/v1/volumes/{image['id']}/snapshots", {"name": "s0"})
        clones = []

        def add_clone(index: int) -> Interval:
            return time_call(lambda: clones.append(create_clone(api, image, f"boot-{index}")))

        with ThreadPoolExecutor(options.concurrency) as executor:
            intervals = list(executor.map(add_clone, range(options.clone_count)))

        def find_final_bytes() -> int | None:
            before = cluster.get_recovery_status()["copied_bytes_total"]
            time.sleep(3)
            after = cluster.get_recovery_status()["copied_bytes_total"]
            return int(after) + 1 if after == before else None

        copied_bytes = wait_until(find_final_bytes, "the fetches have ended", 600) - 1
        counts = collections.Counter(clone[role] for clone in clones
                                     for role in ("primary", "mirror"))
        expected = read_range(connect_nbd(uri), size)
        for clone in {clone["primary"]: clone for clone in clones}.values():
            if read_range(connect_nbd(cluster.attach_volume(clone["id"])), size) != expected:
                raise RuntimeError(f"clone {clone['name']} differs from the image")
        print_header("Clones", "All created, s", "Each create, ms", "Servers used",
                     "Most on one", "Sent, GiB", "Share of one transfer for each clone")
        print_row(str(len(clones)), f"{max(end for _, end in intervals) - intervals[0][0]:.1f}",
                  format_range(list_milliseconds(intervals)), f"{len(counts)} of {options.servers}",
                  str(max(counts.values())), f"{copied_bytes / GIB:.2f}",
                  f"{copied_bytes / size / len(clones):.1%}")


MEASUREMENTS = {"delay": measure_snapshot_delay, "io": measure_io, "spreading": measure_spreading}


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m bench.snapshots", description=__doc__)
    parser.add_argument("measurement", choices=MEASUREMENTS)
    parser.add_argument("--directory", type=Path, help="where the data goes; /dev/shm for tmpfs")
    parser.add_argument("--snapshot-count", type=int, default=20, help="for delay")
    parser.add_argument("--large-gib", type=int, default=64,
                        help="for delay: the range with one block in each 256 KiB")
    parser.add_argument("--io-mib", type=int, default=512, help="for io: each volume's size")
    parser.add_argument("--seconds", type=float, default=2, help="for io: of each run")
    parser.add_argument("--repeat-count", type=int, default=3, help="for io: of each four runs")
    parser.add_argument("--image-mib", type=int, default=1024, help="for spreading")
    parser.add_argument("--clone-count", type=int, default=200, help="for spreading")
    parser.add_argument("--servers", type=int, default=24, help="for spreading")
    parser.add_argument("--concurrency", type=int, default=8, help="for spreading: of creates")
    parser.add_argument("--standbys", action="store_true",
                        help="for spreading: each clone's standby then stores the whole image")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="bulkhead-bench-", dir=options.directory) as directory:
        MEASUREMENTS[options.measurement](Path(directory), options)


if __name__ == "__main__":
    main()
