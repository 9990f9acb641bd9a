"""Compares builds through NBD, the client library, the API and the CLI, in alternating runs."""

import argparse
import http.client
import json
import ssl
import statistics
import subprocess
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from functools import partial
from pathlib import Path
from typing import Any

from bench.aged_set import wait_for_standbys
from bench.healthy_io import JOBS, prefill_volumes, run_library_job
from bench.measurement import (
    Job, format_range, has_purge_option, load_api, print_header, print_row, run_fio, run_with_build)
from bench.operations import TIB, measure_milliseconds, run_nbd_job
from harness import GIB, KIB, MIB, Cli, Cluster
from harness.api import ApiLoad

Measurements = Iterator[tuple[str, float]]

IO_JOBS = [job for job in JOBS if job.name in (
    "write-8x32", "read-8x32", "read-1m", "write-qd1", "read-qd1", "write-1m")]
STALL_JOB = Job("stall", "randwrite", 4 * KIB, 1, 1, fio_options=("--rate_iops=200",))
# The label, the size, and how many are created and deleted.
VOLUME_CASES = [("1 MiB", MIB, 100), ("1 TiB", TIB, 8)]
VOLUMES_PATH = "/v1/zones/a/volumes"


def measure_io(directory: Path, options: argparse.Namespace) -> Measurements:
    """Eight volumes fill four servers to 92%. They are not aged."""
    names = [f"volume-{index}" for index in range(8)]
    with Cluster(directory, zones=1, servers_per_zone=4,
                 server_capacity=round(4 * options.volume_mib / 0.92) * MIB) as cluster:
        api = load_api(cluster)
        api.call("PATCH", "/v1/zones/a/recovery", {"is_standby_enabled": False})
        for name in names:
            cluster.create_volume(name, options.volume_mib * MIB)
        uris = list(map(cluster.attach_volume, names))
        prefill_volumes(cluster, [{"nbd_uri": uri} for uri in uris], options)
        targets = [f"--uri={uri}" for uri in uris]
        for job in IO_JOBS:
            sample = run_fio(job, targets, options.seconds, "--ioengine=nbd")
            yield f"NBD {job.name}, IOPS", sample.iops
        for name in names:
            cluster.cli.run("volume", "detach", name)
        attachments = [api.call("POST", f"{VOLUMES_PATH}/{name}/attach", {"host": "bench"})
                       for name in names]
        prefill_volumes(cluster, attachments, options)
        for job in IO_JOBS:
            sample = run_library_job(cluster, attachments, job, options)
            yield f"Library {job.name}, IOPS", sample.iops


def measure_steps(steps: dict[str, Callable[[], object]], iteration_count: int) -> Measurements:
    """Runs the steps in a loop, and yields the mean duration of each."""
    durations = defaultdict(list)
    for _ in range(iteration_count):
        for name, step in steps.items():
            durations[name].append(measure_milliseconds(step))
    for name, values in durations.items():
        yield f"{name}, ms", statistics.mean(values)


def measure_api(cluster: Cluster, has_purge: bool) -> Measurements:
    """Uses one connection, so that no call includes a TLS handshake."""
    api = load_api(cluster)
    context = ssl.create_default_context(cafile=api.ca_path)
    connection = http.client.HTTPSConnection(api.address, context=context, timeout=30)

    def call_api(method: str, path: str, body: Any = None) -> None:
        connection.request(method, VOLUMES_PATH + path, body and json.dumps(body).encode(),
                           {"Authorization": f"Bearer {api.token}"})
        response = connection.getresponse()
        content = response.read().decode()
        if response.status >= 400:
            raise RuntimeError(f"{method} {path} returned {response.status}: {content}")

    with closing(connection):
        for label, size, count in VOLUME_CASES:
            yield from measure_steps({
                f"API create {label}": partial(
                    call_api, "POST", "", {"name": "api", "size_bytes": size}),
                f"API show {label}": partial(call_api, "GET", "/api"),
                f"API delete {label}": partial(
                    call_api, "DELETE", "/api?purge=true" if has_purge else "/api"),
            }, count)


def measure_cli(cluster: Cluster, has_purge: bool) -> Measurements:
    yield from measure_steps({"CLI start": partial(cluster.cli.run_text, "--version")}, 20)
    for label, size, count in VOLUME_CASES:
        commands: dict[str, list[str]] = {
            "create": ["--zone=a", f"--size={size}"], "show": [], "attach": [], "detach": [],
            "delete": ["--purge"] if has_purge else []}
        yield from measure_steps({
            f"CLI {verb} {label}": partial(cluster.cli.run, "volume", verb, "cli", *arguments)
            for verb, arguments in commands.items()}, min(count, 20))


def measure_control_plane(directory: Path, options: argparse.Namespace) -> Measurements:
    has_purge = has_purge_option(Cli())
    with Cluster(directory, zones=1, servers_per_zone=4, server_capacity=12 * TIB) as cluster:
        yield from measure_api(cluster, has_purge)
        yield from measure_cli(cluster, has_purge)
        count = options.volume_count
        with ApiLoad(cluster.config_path, "bulk", "--zone", "a", "--count", count,
                     "--size", MIB) as load:
            yield f"API create {count:,} volumes, ms", 1000 * load.wait_for_result()["seconds"]
        yield from measure_steps(
            {f"CLI list {count:,} volumes": partial(cluster.cli.run_text, "volume", "list")}, 2)


def measure_primary_kill(directory: Path, size: int, has_standby: bool) -> float:
    """Returns the longest write in seconds. The recovery budget is the default."""
    with (Cluster(directory, zones=1, servers_per_zone=4, server_capacity=16 * GIB,
                  server_bandwidth="10Gbit") as cluster, ThreadPoolExecutor(1) as executor):
        load_api(cluster).call("PATCH", "/v1/zones/a/recovery", {"is_standby_enabled": has_standby})
        cluster.create_volume("volume", size)
        uri = cluster.attach_volume("volume")
        subprocess.run(["fio", "--name=fill", "--ioengine=nbd", f"--uri={uri}", "--rw=write",
                        "--bs=1M", "--iodepth=8", "--refill_buffers"],
                       check=True, capture_output=True)
        if has_standby:
            wait_for_standbys(cluster)
        primary = cluster.get_volume("volume")["primary"]
        writer = executor.submit(run_nbd_job, STALL_JOB, uri, 8)
        time.sleep(5)  # A server that has just started waits for a rejoin.
        cluster.kill_processes(primary)
        if writer.done():
            raise RuntimeError(f"fio exited before {primary} was killed")
        return writer.result().max_us / 1e6


def measure_stalls(directory: Path, options: argparse.Namespace) -> Measurements:
    for size_mib in (64, options.stall_volume_mib):
        yield f"Stall of {size_mib} MiB, s", measure_primary_kill(directory, size_mib * MIB, False)


def measure_standby_stall(directory: Path, options: argparse.Namespace) -> Measurements:
    """Version 0.2.0 gives no standby to a volume that it can copy within 5 s."""
    yield (f"Stall of {options.stall_volume_mib} MiB with a standby, s",
           measure_primary_kill(directory, options.stall_volume_mib * MIB, True))


SUITES = {"io": measure_io, "control-plane": measure_control_plane, "stall": measure_stalls,
          "standby-stall": measure_standby_stall}


def run_suites(options: argparse.Namespace) -> dict[str, float]:
    with tempfile.TemporaryDirectory(prefix="bulkhead-bench-", dir=options.directory) as directory:
        return {name: value for suite in options.suites
                for name, value in SUITES[suite](Path(directory, "cluster"), options)}


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m bench.versions", description=__doc__)
    parser.add_argument("suites", nargs="+", choices=SUITES)
    parser.add_argument("--builds", nargs="+", type=Path, required=True, help="build directories")
    parser.add_argument("--directory", type=Path, help="where the data goes; /dev/shm for tmpfs")
    parser.add_argument("--repeat-count", type=int, default=3)
    parser.add_argument("--seconds", type=float, default=1.5, help="of each job")
    parser.add_argument("--volume-mib", type=int, default=512, help="of each volume of `io`")
    parser.add_argument("--volume-count", type=int, default=10_000, help="of `control-plane`")
    parser.add_argument("--stall-volume-mib", type=int, default=2048)
    parser.set_defaults(encrypt=False)
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    samples: dict[str, dict[Path, list[float]]] = defaultdict(lambda: defaultdict(list))
    for build in options.builds * options.repeat_count:
        for name, value in run_with_build(build, partial(run_suites, options)).items():
            samples[name][build].append(value)
    print_header("Measure", *map(str, options.builds))
    for name, samples_by_build in samples.items():
        print_row(name, *map(format_range, samples_by_build.values()))


if __name__ == "__main__":
    main()
