"""Measures how long a server that holds data takes to restart, and how long writes stall."""

import argparse
import os
import shutil
import signal
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from bench.measurement import format_range, get_resident_mib, print_header, print_row
from harness import GIB, MIB, Cluster, Process, connect_nbd, generate_data, wait_until
from harness.zone_load import attach_volumes, start_load, verify_load, wait_until_healthy


def count_registrations(server: Process) -> int:
    """An open port would prove nothing: the kernel closes a killed process's ports with a delay."""
    return server.log_path.read_text().count("registered with the controller")


@contextmanager
def run_server(cluster: Cluster, server: Process) -> Iterator[subprocess.Popen[bytes]]:
    """Bypasses `dev start`, whose polling would be measured too."""
    old_count = count_registrations(server)
    command = [str(cluster.cli.executable), "server", "--config", str(server.config_path)]
    with server.log_path.open("a") as log, subprocess.Popen(command, stderr=log) as child:
        try:
            wait_until(lambda: count_registrations(server) > old_count, "the server has registered",
                       interval_seconds=0.001)
            yield child
        finally:
            child.kill()


def measure_restart(
    cluster: Cluster, server: Process, volumes: list[dict[str, object]], signal_number: int
) -> tuple[float, float, float, float]:
    """Returns the stop time, the start time and the longest write stall in ms, and the MiB used."""
    with run_server(cluster, server) as old_process:
        wait_until_healthy(cluster)
        with start_load(cluster, volumes) as load:
            time.sleep(2)
            signaled_at = time.monotonic()
            old_process.send_signal(signal_number)
            os.waitid(os.P_PID, old_process.pid, os.WEXITED | os.WNOWAIT)
            exited_at = time.monotonic()
            with run_server(cluster, server) as new_process:
                started_at = time.monotonic()
                time.sleep(2)
                stall_seconds = verify_load(load)
                resident_mib = get_resident_mib(new_process.pid)
    return (1000 * (exited_at - signaled_at), 1000 * (started_at - exited_at),
            1000 * stall_seconds, resident_mib)


def fill_volume(uri: str) -> None:
    handle = connect_nbd(uri)
    data = generate_data(16 * MIB)
    for offset in range(0, handle.get_size(), len(data)):
        handle.pwrite(data, offset)


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m bench.restart", description=__doc__)
    parser.add_argument("--directories", type=Path, nargs=2, default=[Path("/dev/shm"), None],
                        help="for the cluster, and for the second server's data")
    parser.add_argument("--gib", type=int, default=20, help="stored on each server")
    parser.add_argument("--repeat-count", type=int, default=5)
    options = parser.parse_args()
    with (tempfile.TemporaryDirectory(dir=options.directories[0]) as first_directory,
          tempfile.TemporaryDirectory(dir=options.directories[1]) as second_directory,
          Cluster(Path(first_directory) / "cluster", zones=1, servers_per_zone=2,
                  server_capacity=options.gib * 2 * GIB) as cluster):
        first, second = cluster.list_processes("server")
        cluster.stop_processes(second.name)
        shutil.rmtree(second.data_directory)
        second.data_directory.symlink_to(second_directory)
        cluster.cli.run("disk", "format", "--config", second.config_path)
        cluster.start()
        attachments = attach_volumes(cluster, options.gib, GIB)
        for attachment in attachments:
            fill_volume(attachment["nbd_uri"])

        print_header("Data in", "Signal", "Stop, ms", "Start, ms", "Write stall, ms", "Memory, MiB")
        for server, directory in ((first, first_directory), (second, second_directory)):
            cluster.stop_processes(server.name)
            for signal_number in (signal.SIGTERM, signal.SIGKILL):
                samples = [measure_restart(cluster, server, attachments, signal_number)
                           for _ in range(options.repeat_count)]
                print_row(str(Path(directory).parent), signal_number.name,
                          *map(format_range, zip(*samples)))
            cluster.start_processes(server.name)


if __name__ == "__main__":
    main()
