"""Prints the I/O pauses of an agent upgrade and of a live migration."""

import argparse
import tempfile
import threading
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

import nbd

from harness import MIB, Cluster, connect_nbd, poll_command, wait_until

REPEAT_COUNT = 10
BLOCK = b"x" * 4096


def measure_longest_request(request: Callable[[], object], action: Callable[[], object]) -> float:
    """Repeats `request` during `action`. Returns the longest latency in milliseconds."""
    thread = threading.Thread(target=action)
    thread.start()
    longest_seconds = 0.0
    while thread.is_alive():
        start = time.monotonic()
        request()
        longest_seconds = max(longest_seconds, time.monotonic() - start)
    return longest_seconds * 1000


def print_pauses(name: str, measure_pause: Callable[[], float]) -> None:
    pauses = sorted(measure_pause() for _ in range(REPEAT_COUNT))
    print(f"{name}: median {pauses[len(pauses) // 2]:.0f} ms, maximum {pauses[-1]:.0f} ms",
          flush=True)


def measure_upgrades(cluster: Cluster, idle_volume_count: int) -> None:
    def print_upgrade_pauses(name: str, request: Callable[[], object]) -> None:
        print_pauses(f"upgrade, {name}", partial(
            measure_longest_request, request, partial(cluster.restart_processes, "agent-1")))

    volume = cluster.create_volume("data", 128 * MIB)
    handle = connect_nbd(cluster.attach_volume("data"))
    idle_handles = []
    for index in range(idle_volume_count):
        cluster.create_volume(f"idle-{index}", 64 * MIB)
        idle_handles.append(connect_nbd(cluster.attach_volume(f"idle-{index}")))
    print_upgrade_pauses(f"{idle_volume_count} more volumes", partial(handle.pwrite, BLOCK, 0))

    cluster.kill_processes(volume["primary"])
    wait_until(lambda: bool(cluster.get_volume("data")["primary"] == volume["mirror"]),
               "the failover")
    writer = connect_nbd(cluster.attach_volume("data"))
    for size in (4096, MIB):
        for index in range(1, 64):
            cookie = writer.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(size)), index * MIB)
        assert not poll_command(writer, cookie, 1)
        print_upgrade_pauses(f"all degraded, 63 more waiting writes of {size} bytes",
                             partial(handle.pread, len(BLOCK), 0))

    writers = [connect_nbd(cluster.attach_volume(f"idle-{index}")) for index in range(15)]
    for writer in writers:
        for index in range(63):
            cookie = writer.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(MIB)), index * MIB)
        assert not poll_command(writer, cookie, 1)
    print_upgrade_pauses("all degraded, 1 GiB of waiting writes",
                         partial(handle.pread, len(BLOCK), 0))


def measure_handovers(cluster: Cluster, name: str, *layout: str) -> None:
    clis = [cluster.cli, cluster.create_cli_for_agent("agent-2")]
    cluster.cli.run("volume", "create", name, "--zone", "a", "--size", "64MiB", *layout)
    handles = [connect_nbd(cluster.attach_volume(name))]

    def measure_first_write() -> float:
        handles.append(connect_nbd(clis[1].run("volume", "attach", name, "--migrate")["nbd_uri"]))
        handles[0].pwrite(BLOCK, 0)
        start = time.monotonic()
        handles[1].pwrite(BLOCK, 0)
        pause_seconds = time.monotonic() - start
        handles.pop(0).shutdown()
        clis[0].run("volume", "detach", name)
        clis.reverse()
        return pause_seconds * 1000

    print_pauses(f"handover, {name}", measure_first_write)
    print_pauses(f"upgrade, {name}", partial(
        measure_longest_request, partial(handles[0].pwrite, BLOCK, 0),
        partial(cluster.restart_processes, "agent-1", "agent-2")))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--data-directory", type=Path, default=Path(tempfile.gettempdir()))
    parser.add_argument("--idle-volume-count", type=int, default=200)
    options = parser.parse_args()
    with (tempfile.TemporaryDirectory(dir=options.data_directory) as directory,
          Cluster(Path(directory, "cluster"), zones=1, servers_per_zone=2, agents=2) as cluster):
        measure_handovers(cluster, "one-pair")
        measure_handovers(cluster, "16-segments", "--segment-size", "4MiB")
        measure_upgrades(cluster, options.idle_volume_count)


if __name__ == "__main__":
    main()
