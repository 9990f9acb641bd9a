"""Measures what standbys cost tenants, and compares stalls with their forecasts."""

import argparse
import contextlib
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bench.measurement import (
    Job, Sample, format_range, get_cpu_seconds, get_written_bytes, print_header, print_row, run_fio)
from harness import KIB, MIB, Cluster, connect_nbd, generate_data, wait_until, write_range
from harness.api import Api

VOLUME_COUNT = 8
VOLUME_SIZE = 256 * MIB
INVENTORY_SECONDS = 6
BURST_JOB = Job("burst", "randwrite", 4 * KIB, VOLUME_COUNT, 32, range_size=VOLUME_SIZE)
DATABASE_JOB = Job("database", "randwrite", 4 * KIB, 1, 1, range_size=VOLUME_SIZE)


@contextlib.contextmanager
def start_cluster(options: argparse.Namespace, bandwidth: str, budget: str) -> Iterator[Cluster]:
    with (tempfile.TemporaryDirectory(prefix="standbys-", dir=options.directory) as directory,
          Cluster(Path(directory, "cluster"), zones=1, server_capacity="3GiB",
                  server_bandwidth=bandwidth, recovery_budget=budget) as cluster):
        yield cluster


def create_volume(cluster: Cluster, name: str, standby_mode: str) -> None:
    cluster.cli.run("volume", "create", name, "--zone", "a", "--size", VOLUME_SIZE,
                    "--standby", standby_mode)


def wait_for_standbys(api: Api, count: int) -> float:
    """Returns the seconds until exactly `count` standbys exist and are current."""
    def is_settled() -> bool:
        status = api.call("GET", "/v1/zones/a/recovery")
        return bool(status["standby_count"] == status["current_standby_count"] == count)

    start = time.monotonic()
    wait_until(is_settled, f"{count} standbys are current", 300)
    return time.monotonic() - start


def measure_round(cluster: Cluster, mode: str, seconds: int) -> dict[str, float]:
    """A burst on half-written volumes, a database just after it, and a kill under a second one."""
    api = Api.load(cluster.config_path)
    names = [f"volume-{index}" for index in range(VOLUME_COUNT)]
    for name in names:
        cluster.cli.run("volume", "create", name, "--zone", "a", "--size", 2 * VOLUME_SIZE,
                        "--standby", mode)
    uris = [cluster.attach_volume(name) for name in names]
    data = generate_data(VOLUME_SIZE // 16) * 16
    for uri in uris:
        write_range(connect_nbd(uri), data)
    standby_count = 0 if mode == "off" else VOLUME_COUNT
    wait_for_standbys(api, standby_count)
    server_pids = [server.pid for server in cluster.list_processes("server") if server.pid]

    def run_job(job: Job) -> Sample:
        return run_fio(job, [f"--uri={uri}" for uri in uris], seconds, "--ioengine=nbd",
                       "--refill_buffers")

    def get_totals() -> tuple[float, int, int]:
        return (get_cpu_seconds(server_pids), get_written_bytes(server_pids),
                api.call("GET", "/v1/zones/a/recovery")["copied_bytes_total"])

    initial_totals = get_totals()
    burst = run_job(BURST_JOB)
    cpu_seconds, written_bytes, copied_bytes = (
        total - initial for total, initial in zip(get_totals(), initial_totals))
    with ThreadPoolExecutor() as executor:
        catch_up = executor.submit(wait_for_standbys, api, standby_count)
        database = run_job(DATABASE_JOB)
        catch_up_seconds = catch_up.result()
        victim = cluster.get_volume(names[0])["primary"]
        disturbed_burst = executor.submit(run_job, BURST_JOB)
        time.sleep(seconds / 2)
        cluster.kill_processes(victim)
    write_count = burst.iops * seconds
    return {"Burst, writes a second": burst.iops, "... p99, ms": burst.p99_us / 1000,
            "... servers' CPU for each write, us": 1e6 * cpu_seconds / write_count,
            "... KiB written to disks for each write": written_bytes / KIB / write_count,
            "... KiB sent to standbys for each write": copied_bytes / KIB / write_count,
            "Until all standbys are current, s": catch_up_seconds,
            "Depth 1 just after it, writes a second": database.iops,
            "... its p99, ms": database.p99_us / 1000,
            "Longest write of a burst with a kill, s": disturbed_burst.result().max_us / 1e6}


def measure_cost(options: argparse.Namespace) -> None:
    rounds: dict[str, list[dict[str, float]]] = {"off": [], options.standby: []}
    for mode in list(rounds) * options.repeat_count:
        with start_cluster(options, "10Gbit", "20%") as cluster:
            rounds[mode].append(measure_round(cluster, mode, options.seconds))
    print_header("Median and range", *(f"`--standby {mode}`" for mode in rounds))
    for label in rounds["off"][0]:
        print_row(label, *(format_range([figures[label] for figures in mode_rounds])
                           for mode_rounds in rounds.values()))


def measure_forecasts(cluster: Cluster, options: argparse.Namespace) -> None:
    """Pauses the primary, which is the case that the forecast is for."""
    print_header("Standby", "Stored, MiB", "Forecast, s", "Stall, s")
    for mode, size in [("off", 16 * MIB), ("off", VOLUME_SIZE), ("reserved", VOLUME_SIZE)]:
        forecasts, stalls = [], []
        for index in range(options.repeat_count):
            name = f"{mode}-{size}-{index}"
            create_volume(cluster, name, mode)
            handle = connect_nbd(cluster.attach_volume(name))
            for offset in range(0, size, 16 * MIB):
                write_range(handle, generate_data(16 * MIB), offset)
            time.sleep(INVENTORY_SECONDS * (3 if mode == "reserved" else 1))
            volume = cluster.get_volume(name)
            forecasts.append(volume["expected_stall_seconds"])
            cluster.pause_processes(volume["primary"])
            start = time.monotonic()
            write_range(handle, generate_data(4 * KIB))
            stalls.append(time.monotonic() - start)
            cluster.resume_processes(volume["primary"])
            handle.shutdown()
            cluster.cli.run("volume", "detach", name, "--force")
            cluster.cli.run("volume", "delete", name, "--purge")
            wait_until(lambda: bool(cluster.get_recovery_status()["reporting_node_count"] == 4),
                       "all servers report")
        print_row(mode, str(size // MIB), format_range(forecasts), format_range(stalls))


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m bench.standbys", description=__doc__)
    parser.add_argument("case", choices=["cost", "forecast"])
    parser.add_argument("--directory", type=Path, help="where the data goes")
    parser.add_argument("--repeat-count", type=int, default=3)
    parser.add_argument("--standby", choices=["auto", "reserved"], default="auto",
                        help="for `cost`")
    parser.add_argument("--seconds", type=int, default=5, help="of each job of `cost`")
    options = parser.parse_args()
    if options.case == "cost":
        measure_cost(options)
        return
    with start_cluster(options, "500Mbit", "50%") as cluster:
        measure_forecasts(cluster, options)


if __name__ == "__main__":
    main()
