"""Measures how long a server that holds data takes to restart, and how long writes stall."""

import argparse
import os
import signal
import socket
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from bench.measurement import format_range, get_resident_mib, print_header, print_row
from harness import GIB, MIB, Cluster, Process, TenantLoad, connect_nbd, generate_data, wait_until
from harness.zone_load import attach_volumes, wait_until_healthy

VOLUME_COUNT = 20


def is_listening(server: Process) -> bool:
    """A server opens its port once its store has replayed the log."""
    with socket.socket() as probe:
        return probe.connect_ex((server.host, server.port)) == 0


@contextmanager
def run_server(cluster: Cluster, server: Process) -> Iterator[subprocess.Popen[bytes]]:
    """Bypasses `dev start`, whose polling would be measured too."""
    with server.log_path.open("a") as log, subprocess.Popen(
            [cluster.cli.executable, "server", "--config", server.config_path], stderr=log) as child:
        try:
            wait_until(lambda: is_listening(server), "the server listens", interval_seconds=0.001)
            yield child
        finally:
            child.kill()


def measure_restart(
    cluster: Cluster, server: Process, volumes: list[dict[str, object]], signal_number: int
) -> tuple[float, float, float, float]:
    """Returns the stop time, the start time and the longest write stall in ms, and the MiB used."""
    with run_server(cluster, server) as old_process:
        wait_until_healthy(cluster)
        with TenantLoad(cluster, volumes, iops=4000, prefill="1MiB") as load:
            time.sleep(2)
            signaled_at = time.monotonic()
            old_process.send_signal(signal_number)
            os.waitid(os.P_PID, old_process.pid, os.WEXITED | os.WNOWAIT)
            exited_at = time.monotonic()
            with run_server(cluster, server) as new_process:
                started_at = time.monotonic()
                time.sleep(2)
                report = load.stop()
                resident_mib = get_resident_mib(new_process.pid)
    if not report["is_passed"]:
        raise RuntimeError(f"the load failed: {report['violations']}")
    return (1000 * (exited_at - signaled_at), 1000 * (started_at - exited_at),
            1000 * report["summary"]["max_write_stall_seconds"], resident_mib)


def fill_volume(uri: str) -> None:
    handle = connect_nbd(uri)
    data = generate_data(16 * MIB)
    for offset in range(0, handle.get_size(), len(data)):
        handle.pwrite(data, offset)


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m bench.restart", description=__doc__)
    parser.add_argument("--directories", type=Path, nargs=2, default=[Path("/dev/shm"), None],
                        help="where the two servers keep their data")
    parser.add_argument("--gib", type=int, default=20, help="stored on each server")
    parser.add_argument("--repeat-count", type=int, default=5)
    options = parser.parse_args()
    with (tempfile.TemporaryDirectory(dir=options.directories[0]) as first_directory,
          tempfile.TemporaryDirectory(dir=options.directories[1]) as second_directory,
          Cluster(Path(second_directory), zones=1, servers_per_zone=2,
                  server_capacity=options.gib * 2 * GIB) as cluster):
        first, second = cluster.list_processes("server")
        cluster.stop_processes(first.name)
        (first.data_directory / "disk").unlink()
        first.data_directory.rmdir()
        first.data_directory.symlink_to(first_directory)
        cluster.start()
        attachments = attach_volumes(cluster, VOLUME_COUNT, options.gib * GIB // VOLUME_COUNT)
        for attachment in attachments:
            fill_volume(attachment["nbd_uri"])
        volumes = [{"id": one["id"], "nbd_uri": one["nbd_uri"], "weight": 1} for one in attachments]

        print_header("Data in", "Signal", "Stop, ms", "Start, ms", "Write stall, ms", "Memory, MiB")
        for server, directory in ((first, first_directory), (second, second_directory)):
            cluster.stop_processes(server.name)
            for signal_number in (signal.SIGTERM, signal.SIGKILL):
                samples = [measure_restart(cluster, server, volumes, signal_number)
                           for _ in range(options.repeat_count)]
                print_row(str(Path(directory).parent), signal_number.name,
                          *map(format_range, zip(*samples)))
            cluster.start_processes(server.name)


if __name__ == "__main__":
    main()
