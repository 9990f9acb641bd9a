"""Measures a segmented volume's IOPS, its writes during snapshots, and its stall."""

import argparse
import math
import os
import tempfile
import time
from collections import Counter
from pathlib import Path
from typing import Any

from bench.measurement import format_range, print_header, print_row
from harness import MIB, Cluster, TenantLoad, wait_until
from harness.api import Api

# The links are slow enough that they limit the copies, and the volume is larger than any server.
STALL_LINK_BYTES_PER_SECOND = 10_000_000
STALL_CLUSTER = {"server_capacity": "1GiB", "recovery_budget": "100%",
                 "server_bandwidth": f"{STALL_LINK_BYTES_PER_SECOND}B/s"}
FAST_CLUSTER = {"server_capacity": "2GiB", "server_bandwidth": "100Gbit"}


def create_volume(cluster: Cluster, name: str, options: argparse.Namespace) -> Any:
    """Returns the attachment of a volume that is fully written."""
    size = options.segments * options.segment_mib * MIB
    cluster.cli.run("volume", "create", name, "--zone", "a", "--size", size, "--standby",
                    options.standby, "--segment-size",
                    options.segment_mib * MIB if name == "segments" else 0)
    attachment = Api.load(cluster.config_path).call(
        "POST", f"/v1/zones/a/volumes/{name}/attach", {"host": "bench"})
    with TenantLoad(cluster, [attachment], prefill=size, iops=0, duration="1ms") as prefill:
        prefill.wait_for_report()
    return attachment


def start_load(cluster: Cluster, attachment: Any, options: argparse.Namespace,
               **load_options: Any) -> TenantLoad:
    load_options.setdefault("duration", f"{options.seconds}s")
    return TenantLoad(cluster, [attachment], prefill=attachment["size_bytes"], prefilled=True,
                      request_size=4096, block_skew=0, **load_options)


def get_summary(load: TenantLoad) -> Any:
    report = load.wait_for_report()
    if not report["is_passed"]:
        raise RuntimeError(f"the load failed: {report['violations']}")
    return report["summary"]


def measure_iops(cluster: Cluster, options: argparse.Namespace) -> None:
    attachments = {name: create_volume(cluster, name, options) for name in ("pair", "segments")}
    print_header("4 KiB", "One pair, IOPS", "Segments, IOPS")
    for label, write_fraction in (("Reads", 0), ("Writes", 1)):
        rates: dict[str, list[float]] = {name: [] for name in attachments}
        for name in list(attachments) * options.repeat_count:
            with start_load(cluster, attachments[name], options, queue_depth=options.queue_depth,
                            write_fraction=write_fraction) as load:
                rates[name].append(get_summary(load)["iops"])
        print_row(label, *map(format_range, rates.values()))


def measure_snapshots(cluster: Cluster, options: argparse.Namespace) -> None:
    attachment = create_volume(cluster, "segments", options)
    api = Api.load(cluster.config_path)
    path = "/v1/zones/a/volumes/segments/snapshots"
    maximums: dict[bool, list[float]] = {False: [], True: []}
    create_milliseconds = []
    for has_snapshots in [False, True] * options.repeat_count:
        with start_load(cluster, attachment, options, iops=5000, write_fraction=1) as load:
            deadline = time.monotonic() + options.seconds - 1
            while has_snapshots and (start := time.monotonic()) < deadline:
                api.call("POST", path, {"name": "one"})
                create_milliseconds.append((time.monotonic() - start) * 1000)
                time.sleep(0.2)
                api.call("DELETE", f"{path}/one")
            maximums[has_snapshots].append(get_summary(load)["writes"]["max_seconds"] * 1000)
    print_header("Snapshots", "Longest write of a run, ms", "Create, ms")
    print_row("0", format_range(maximums[False]), "")
    print_row(str(len(create_milliseconds)), format_range(maximums[True]),
              format_range(create_milliseconds))


def list_pairs(cluster: Cluster) -> list[set[str]]:
    return [{segment["primary"], segment["mirror"]}
            for segment in cluster.get_volume("segments")["segments"]]


def get_forecast(cluster: Cluster) -> float:
    seconds = cluster.get_volume("segments")["expected_stall_seconds"]
    return math.inf if seconds is None else float(seconds)


def compute_copy_floor(pairs: list[set[str]], lost_server: str,
                       options: argparse.Namespace) -> float:
    """Each segment has one source, so the busiest source's link is the limit."""
    counts = Counter(min(pair - {lost_server}) for pair in pairs if lost_server in pair)
    return float(max(counts.values()) * options.segment_mib * MIB / STALL_LINK_BYTES_PER_SECOND)


def measure_stall(cluster: Cluster, options: argparse.Namespace) -> None:
    """Each run kills another server."""
    attachment = create_volume(cluster, "segments", options)
    print_header("Lost segments", "Write stall, s", "Forecast, s", "Floor, s",
                 "1.5 s + 1.25 x floor", "Load average")
    for index in range(options.repeat_count):
        with start_load(cluster, attachment, options, iops=1000, duration="600s") as load:
            time.sleep(10)  # A new server is no source at first.
            if options.standby == "reserved":
                wait_until(lambda: get_forecast(cluster) < 3,
                           "the standbys are current", timeout_seconds=300)
            forecast = get_forecast(cluster)
            pairs = list_pairs(cluster)
            server = min(pairs[index])
            cluster.kill_processes(server)
            wait_until(lambda: server not in set.union(*list_pairs(cluster)), "the re-mirror")
            time.sleep(2)
            report = load.stop()
        if not report["is_passed"]:
            raise RuntimeError(f"the load failed: {report['violations']}")
        floor = compute_copy_floor(pairs, server, options)
        print_row(str(sum(server in pair for pair in pairs)), *(f"{value:.2f}" for value in (
            report["summary"]["max_write_stall_seconds"], forecast, floor, 1.5 + 1.25 * floor,
            os.getloadavg()[0])))
        cluster.start_processes(server)


def main() -> None:
    cases = {"iops": measure_iops, "snapshots": measure_snapshots, "stall": measure_stall}
    parser = argparse.ArgumentParser(prog="python3 -m bench.segments", description=__doc__)
    parser.add_argument("case", choices=cases)
    parser.add_argument("--directory", type=Path, default=Path("/dev/shm"),
                        help="where the data goes")
    parser.add_argument("--servers", type=int, default=12)
    parser.add_argument("--segments", type=int, default=24)
    parser.add_argument("--segment-mib", type=int, default=16)
    parser.add_argument("--standby", choices=("off", "reserved"), default="off")
    parser.add_argument("--queue-depth", type=int, default=512)
    parser.add_argument("--seconds", type=int, default=4, help="of each run")
    parser.add_argument("--repeat-count", type=int, default=3)
    options = parser.parse_args()
    cluster_options: dict[str, Any] = STALL_CLUSTER if options.case == "stall" else FAST_CLUSTER
    with (tempfile.TemporaryDirectory(prefix="segments-", dir=options.directory) as directory,
          Cluster(Path(directory, "cluster"), zones=1, servers_per_zone=options.servers,
                  **cluster_options) as cluster):
        cases[options.case](cluster, options)


if __name__ == "__main__":
    main()
