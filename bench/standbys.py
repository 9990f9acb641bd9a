"""Measures what standbys cost saturated disks, and compares stalls with their forecasts."""

import argparse
import tempfile
import time
from pathlib import Path

from bench.measurement import format_range, print_header, print_row
from harness import (
    KIB, MIB, Cluster, TenantLoad, connect_nbd, generate_data, wait_until, write_range)
from harness.api import Api

VOLUME_COUNT = 4
VOLUME_SIZE = 256 * MIB
INVENTORY_SECONDS = 6


def create_volume(cluster: Cluster, name: str, standby_mode: str) -> None:
    cluster.cli.run("volume", "create", name, "--zone", "a", "--size", VOLUME_SIZE,
                    "--standby", standby_mode)


def measure_cost(cluster: Cluster, options: argparse.Namespace) -> None:
    """Alternates under one closed-loop load. A paused recovery sends the standbys nothing."""
    api = Api.load(cluster.config_path)
    api.call("PATCH", "/v1/zones/a/recovery", {"standby_threshold_bytes": MIB})
    volumes = []
    for index in range(VOLUME_COUNT):
        create_volume(cluster, f"volume-{index}", options.standby)
        volumes.append(api.call("POST", f"/v1/zones/a/volumes/volume-{index}/attach",
                                {"host": "bench"}))
    phases = []
    with TenantLoad(cluster, volumes, queue_depth=32, prefill=VOLUME_SIZE) as load:
        for is_paused in [False, True] * options.repeat_count:
            api.call("PATCH", "/v1/zones/a/recovery", {"is_paused": is_paused})
            time.sleep(options.seconds / 2)
            start, initial = time.monotonic(), cluster.get_recovery_status()["copied_bytes_total"]
            time.sleep(options.seconds)
            copied_bytes = cluster.get_recovery_status()["copied_bytes_total"] - initial
            phases.append((is_paused, start, copied_bytes))
        report = load.stop()
    if not report["is_passed"]:
        raise RuntimeError(f"the load failed: {report['violations']}")

    def sum_written_bytes(start: float) -> float:
        return float(sum(entry["groups"]["all"]["writes"]["bytes"] for entry in report["timeline"]
                         if start <= entry["start"] < start + options.seconds))

    print_header("Standbys", "Tenants' writes, MiB/s", "Sent to standbys, MiB/s")
    for label, state in [("Paused", True), ("Running", False)]:
        rows = [(sum_written_bytes(start), copied_bytes)
                for is_paused, start, copied_bytes in phases if is_paused == state]
        print_row(label, *(format_range([size / MIB / options.seconds for size in column])
                           for column in zip(*rows)))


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
    cases = {"cost": (measure_cost, "10Gbit"), "forecast": (measure_forecasts, "500Mbit")}
    parser = argparse.ArgumentParser(prog="python3 -m bench.standbys", description=__doc__)
    parser.add_argument("case", choices=cases)
    parser.add_argument("--directory", type=Path, help="where the data goes")
    parser.add_argument("--repeat-count", type=int, default=3)
    parser.add_argument("--standby", choices=["auto", "reserved"], default="auto",
                        help="for `cost`")
    parser.add_argument("--seconds", type=int, default=6, help="of each phase of `cost`")
    options = parser.parse_args()
    measure, bandwidth = cases[options.case]
    with (tempfile.TemporaryDirectory(prefix="standbys-", dir=options.directory) as directory,
          Cluster(Path(directory, "cluster"), zones=1, server_bandwidth=bandwidth,
                  recovery_budget="50%") as cluster):
        measure(cluster, options)


if __name__ == "__main__":
    main()
