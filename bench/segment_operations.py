"""Times each feature on a sparse volume of 16 TiB: `python3 -m bench.segment_operations --help`."""

import argparse
import os
import tempfile
import time
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path
from typing import Any

import nbd

from bench.measurement import format_range, get_resident_mib, print_header, print_row
from harness import GIB, KIB, MIB, Cluster, TenantLoad, generate_data
from harness.api import Api

TIB = 1024 * GIB
VOLUME_SIZE = 16 * TIB
VOLUMES_PATH = "/v1/zones/a/volumes"
NBD_REQUEST_SIZE = 2 * GIB


class Stopwatch:
    def __init__(self) -> None:
        self.milliseconds: dict[str, list[float]] = {}

    def time_call(self, name: str, function: Callable[..., Any], *arguments: object) -> Any:
        start = time.monotonic()
        result = function(*arguments)
        self.milliseconds.setdefault(name, []).append((time.monotonic() - start) * 1000)
        return result


def map_volume(handle: Any) -> None:
    offset = 0

    def add_extents(_context: str, _offset: int, entries: list[int], _error: Any) -> None:
        nonlocal offset
        offset += sum(entries[::2])

    while offset < VOLUME_SIZE:
        handle.block_status(min(NBD_REQUEST_SIZE, VOLUME_SIZE - offset), offset, add_extents)


def trim_volume(handle: Any) -> None:
    for offset in range(0, VOLUME_SIZE, NBD_REQUEST_SIZE):
        handle.trim(NBD_REQUEST_SIZE, offset)


def write_segments(handle: Any, segment_size: int, data: bytes) -> None:
    for offset in range(0, VOLUME_SIZE, segment_size):
        handle.pwrite(data, offset)


def check_segments(handle: Any, segment_size: int, data: bytes) -> None:
    for offset in range(0, VOLUME_SIZE, segment_size):
        if handle.pread(len(data), offset) != data:
            raise RuntimeError(f"the data at offset {offset} differs from what was written")


def measure_commands(cluster: Cluster, watch: Stopwatch, segment_size: int, url: str) -> None:
    def run_command(name: str, *arguments: object) -> Any:
        return watch.time_call(f"CLI: {name}", cluster.cli.run, *arguments)

    def open_volume(name: str, *options: str) -> Any:
        uri = run_command("attach a snapshot" if options else "attach", "volume", "attach", name,
                          *options)["nbd_uri"]
        handle = nbd.NBD()
        handle.add_meta_context(nbd.CONTEXT_BASE_ALLOCATION)
        handle.connect_uri(uri)
        return handle

    def check_volume(name: str, *options: str) -> None:
        handle = open_volume(name, *options)
        watch.time_call("NBD: read 64 KiB of each segment" + " of a snapshot" * len(options),
                        check_segments, handle, segment_size, data)
        handle.shutdown()
        cluster.cli.run("volume", "detach", name)

    data = generate_data(64 * KIB)
    run_command("create 8 TiB", "volume", "create", "db", "--zone", "a", "--size", VOLUME_SIZE // 2,
                "--segment-size", segment_size)
    run_command("resize to 16 TiB", "volume", "resize", "db", "--size", VOLUME_SIZE)
    handle = open_volume("db")
    watch.time_call("NBD: write 64 KiB to each segment", write_segments, handle, segment_size, data)
    watch.time_call("NBD: block status of all, 2 GiB at a time", map_volume, handle)
    run_command("show", "volume", "show", "db")
    run_command("list", "volume", "list")
    run_command("snapshot, attached", "snapshot", "create", "db@one")
    run_command("list snapshots", "snapshot", "list", "db")
    check_volume("db@one", "--read-only")
    run_command("first backup", "backup", "create", "db@one", "--to", url)
    handle.pwrite(data, MIB)
    cluster.cli.run("snapshot", "create", "db@two")
    backup = run_command("incremental backup", "backup", "create", "db@two", "--to", url)
    watch.time_call("NBD: trim all, 2 GiB at a time", trim_volume, handle)
    handle.shutdown()
    run_command("detach", "volume", "detach", "db")
    run_command("snapshot, detached", "snapshot", "create", "db@three")
    run_command("revert", "volume", "revert", "db@one")
    run_command("delete a snapshot", "snapshot", "delete", "db@three")
    run_command("protect", "volume", "protect", "db")
    cluster.cli.run("volume", "protect", "db", "--undo")
    run_command("delete", "volume", "delete", "db")
    run_command("undelete", "volume", "undelete", "a/db")
    check_volume("db")
    run_command("clone", "volume", "create", "clone", "--zone", "a", "--from-snapshot", "db@one")
    run_command("purge", "volume", "delete", "db", "--purge")
    check_volume("clone")
    cluster.cli.run("volume", "delete", "clone", "--purge")
    run_command("restore", "backup", "restore", backup["id"], "--from", url, "--name", "restored",
                "--zone", "a")
    check_volume("restored")
    server = cluster.get_volume("restored")["primary"]
    run_command("move off a server", "volume", "move", "restored", "--from", server)
    cluster.cli.run("volume", "delete", "restored", "--purge")


def measure_calls(cluster: Cluster, watch: Stopwatch, segment_size: int) -> None:
    # Without the validation of the reply, which takes longer than most calls.
    api = replace(Api.load(cluster.config_path), validates_responses=False)

    def call_api(name: str, method: str, path: str, body: Any = None) -> Any:
        return watch.time_call(f"API: {name}", api.call, method, VOLUMES_PATH + path, body)

    call_api("create", "POST", "",
             {"name": "api", "size_bytes": VOLUME_SIZE, "segment_size_bytes": segment_size})
    attachment = call_api("attach", "POST", "/api/attach", {"host": "bench"})
    call_api("show", "GET", "/api")
    with TenantLoad(cluster, [attachment], prefill=0, working_set=VOLUME_SIZE, block_skew=0,
                    request_size=4 * KIB, write_fraction=1, iops=500, duration="2s") as load:
        call_api("snapshot under load", "POST", "/api/snapshots", {"name": "one"})
        writes = load.wait_for_report()["summary"]["writes"]
    for name in ("p50", "max"):
        watch.milliseconds.setdefault(f"Library: 4 KiB write meanwhile, {name}", []).append(
            writes[f"{name}_seconds"] * 1000)
    call_api("forced detach", "POST", "/api/detach", {"force": True})
    call_api("purge", "DELETE", "/api?purge=true")


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m bench.segment_operations")
    parser.add_argument("--directory", type=Path, default=Path("/dev/shm"),
                        help="where the data goes")
    parser.add_argument("--segment-gib", type=int, default=64)
    parser.add_argument("--repeat-count", type=int, default=3)
    options = parser.parse_args()
    watch = Stopwatch()
    with (tempfile.TemporaryDirectory(prefix="segments-", dir=options.directory) as directory,
          Cluster(Path(directory, "cluster"), zones=1, servers_per_zone=12,
                  server_capacity=8 * TIB) as cluster):
        print_header("Operation", "Time, ms")
        try:
            for index in range(options.repeat_count):
                measure_commands(cluster, watch, options.segment_gib * GIB,
                                 f"file://{directory}/backups-{index}")
                measure_calls(cluster, watch, options.segment_gib * GIB)
        finally:
            for name, values in watch.milliseconds.items():
                print_row(name, format_range(values))
        agent_mib = get_resident_mib(cluster.get_process("agent-1").pid or 0)
        print(f"The agent has {agent_mib:.0f} MiB resident. Load average: {os.getloadavg()[0]:.0f}")


if __name__ == "__main__":
    main()
