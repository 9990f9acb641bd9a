"""Compares the IOPS of one volume with and without segments, and times writes during snapshots."""

import argparse
import tempfile
import time
from pathlib import Path
from typing import Any

from bench.measurement import format_range, print_header, print_row
from harness import MIB, Cluster, TenantLoad
from harness.api import Api

SEGMENT_SIZE = 16 * MIB


def create_volume(cluster: Cluster, name: str, options: argparse.Namespace) -> Any:
    """Returns the attachment of a volume that is fully written."""
    size = options.segments * SEGMENT_SIZE
    cluster.cli.run("volume", "create", name, "--zone", "a", "--size", size, "--standby", "off",
                    "--segment-size", SEGMENT_SIZE if name == "segments" else 0)
    attachment = Api.load(cluster.config_path).call(
        "POST", f"/v1/zones/a/volumes/{name}/attach", {"host": "bench"})
    with TenantLoad(cluster, [attachment], prefill=size, iops=0, duration="1ms") as prefill:
        prefill.wait_for_report()
    return attachment


def start_load(cluster: Cluster, attachment: Any, options: argparse.Namespace,
               **load_options: Any) -> TenantLoad:
    return TenantLoad(cluster, [attachment], prefill=attachment["size_bytes"], prefilled=True,
                      duration=f"{options.seconds}s", request_size=4096, block_skew=0,
                      **load_options)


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


def main() -> None:
    cases = {"iops": measure_iops, "snapshots": measure_snapshots}
    parser = argparse.ArgumentParser(prog="python3 -m bench.segments", description=__doc__)
    parser.add_argument("case", choices=cases)
    parser.add_argument("--directory", type=Path, default=Path("/dev/shm"),
                        help="where the data goes")
    parser.add_argument("--servers", type=int, default=12)
    parser.add_argument("--segments", type=int, default=24)
    parser.add_argument("--queue-depth", type=int, default=512)
    parser.add_argument("--seconds", type=int, default=4, help="of each run")
    parser.add_argument("--repeat-count", type=int, default=3)
    options = parser.parse_args()
    with (tempfile.TemporaryDirectory(prefix="segments-", dir=options.directory) as directory,
          Cluster(Path(directory, "cluster"), zones=1, servers_per_zone=options.servers,
                  server_capacity="2GiB", server_bandwidth="100Gbit") as cluster):
        cases[options.case](cluster, options)


if __name__ == "__main__":
    main()
