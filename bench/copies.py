"""Measures one volume's copy: its share of the link, and a writer's waits during moves."""

import argparse
import mmap
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from bench.healthy_io import age_volumes
from bench.measurement import Job, get_written_bytes, run_fio
from harness import GIB, KIB, MIB, Cluster, connect_nbd, generate_data, wait_until, write_range
from scenarios.resources import set_session_niceness

GIGABIT = 125_000_000
# The writer's block follows the data.
PROBE_SIZE = MIB
MADV_POPULATE_WRITE = 23


@contextmanager
def probe_writes(uri: str, offset: int) -> Iterator[list[float]]:
    """Writes and verifies one block in a loop. The list grows by each write's seconds."""
    handle = connect_nbd(uri)
    latencies: list[float] = []
    is_stopped = threading.Event()

    def write_blocks() -> None:
        while not is_stopped.wait(0.002):
            data = generate_data(4 * KIB)
            start = time.monotonic()
            handle.pwrite(data, offset)
            latencies.append(time.monotonic() - start)
            if handle.pread(len(data), offset) != data:
                raise RuntimeError(f"wrong data at offset {offset}")

    with ThreadPoolExecutor(1) as executor:
        writer = executor.submit(write_blocks)
        try:
            yield latencies
        finally:
            is_stopped.set()
            writer.result()
    handle.shutdown()


def create_full_volume(cluster: Cluster, size: int) -> str:
    """Returns the NBD URI. The data is incompressible."""
    cluster.create_volume("volume", size + PROBE_SIZE)
    uri = cluster.attach_volume("volume")
    handle = connect_nbd(uri)
    data = generate_data(16 * MIB)
    for offset in range(0, size, len(data)):
        write_range(handle, data, offset)
    handle.shutdown()
    return uri


def configure_standbys(cluster: Cluster, state: str) -> None:
    cluster.cli.run(
        "recovery", "configure", "--zone", "a", "--standby", state, "--rebalancing", "off")


def measure_stall(cluster: Cluster, uri: str, offset: int, role: str) -> float:
    """Kills the member, and returns the writer's longest wait in seconds."""
    server = cluster.get_volume("volume")[role]
    for process in cluster.list_processes("server"):
        set_session_niceness(process.pid, -10)  # Other work on the machine is not to be the limit.
    with probe_writes(uri, offset) as latencies:
        time.sleep(1)
        cluster.kill_processes(server)
        cluster.wait_for_health("volume", excluded_server=server, timeout_seconds=300)
    return max(latencies)


def populate_target_disk(cluster: Cluster) -> None:
    """Allocates the pages of the third server's disk, without changing its content.

    tmpfs allocates new pages more slowly than 10 Gbit/s, which would make it the limit.
    """
    volume = cluster.get_volume("volume")
    for server in cluster.list_processes("server"):
        if server.name in (volume["primary"], volume["mirror"]):
            continue
        with (Path(server.data_directory, "disk").open("r+b") as file,
              mmap.mmap(file.fileno(), 0) as mapping):
            mapping.madvise(MADV_POPULATE_WRITE)


def measure_link_share(directory: Path) -> None:
    """The budget is the whole bandwidth, and the stall includes the detection and the cutover."""
    for gigabits, shard_count, encryption in (
            (1, 8, "always"), (10, 1, "between-machines"), (10, 1, "always"), (10, 4, "always")):
        size = GIB if gigabits == 1 else 3 * GIB
        with Cluster(directory, zones=1, servers_per_zone=3, shards=shard_count,
                     server_bandwidth=f"{gigabits}Gbit", recovery_budget="100%",
                     server_capacity=shard_count * (size + GIB),
                     set=[f"server.tls.encryption={encryption}"]) as cluster:
            configure_standbys(cluster, "off")
            uri = create_full_volume(cluster, size)
            if gigabits > 1:
                populate_target_disk(cluster)
            time.sleep(5)  # A server that has just started waits for a rejoin.
            seconds = measure_stall(cluster, uri, size, "mirror")
        print(f"{gigabits} Gbit/s, {shard_count} shards, encryption {encryption}: "
              f"stall {seconds:.2f} s, {100 * size / seconds / (gigabits * GIGABIT):.1f}% "
              "of the link", flush=True)


def wait_for_idle_disks(cluster: Cluster) -> None:
    """An idle store runs a checkpoint at least every 3 s until its overlay is empty."""
    pids = [server.pid for server in cluster.list_processes("server") if server.pid]

    def are_disks_idle() -> bool:
        initial_bytes = get_written_bytes(pids)
        time.sleep(5)
        return get_written_bytes(pids) - initial_bytes < MIB

    wait_until(are_disks_idle, "the servers have merged their overlays", 600)


def measure_overlay_copy(directory: Path) -> None:
    """The servers are 67% full, and their bandwidth setting is above the disk's rate.

    A store on tmpfs has no overlay, so `directory` must be on a disk.
    """
    size = 1536 * MIB
    for state in ("fresh", "aged", "aged, then idle"):
        with Cluster(directory, zones=1, servers_per_zone=3, server_bandwidth="100Gbit",
                     recovery_budget="100%", server_capacity=size * 3 // 2,
                     set=["server.preallocate=true"]) as cluster:
            configure_standbys(cluster, "off")
            uri = create_full_volume(cluster, size)
            time.sleep(5)  # A server that has just started waits for a rejoin.
            if state != "fresh":
                age_volumes([uri])
            start = time.monotonic()
            if state == "aged, then idle":
                wait_for_idle_disks(cluster)
            idle_seconds = time.monotonic() - start
            seconds = measure_stall(cluster, uri, size, "mirror")
        print(f"{state}: idle for {idle_seconds:.0f} s, stall {seconds:.2f} s, "
              f"{size / MIB / seconds:.0f} MiB/s", flush=True)


def measure_move(cluster: Cluster, uri: str, size: int, *command: str) -> None:
    """Runs the command until the mirror of the volume has moved."""
    before: Any = cluster.get_volume("volume")
    copied_bytes = cluster.get_recovery_status()["copied_bytes_total"]
    with probe_writes(uri, size) as latencies:
        start = time.monotonic()
        cluster.cli.run("server", *command, "--zone", "a")
        wait_until(lambda: any((volume := cluster.get_volume("volume"))[role] not in
                               (before["primary"], before["mirror"]) and volume["health"] ==
                               "healthy" for role in ("primary", "mirror")),
                   "the volume has moved", 300)
        seconds = time.monotonic() - start
        time.sleep(2)
    copied_bytes = cluster.get_recovery_status()["copied_bytes_total"] - copied_bytes
    print(f"{command[0]}: {seconds:.1f} s, {copied_bytes // MIB} MiB copied, longest write "
          f"{1000 * max(latencies):.0f} ms", flush=True)


def measure_fast_writer(directory: Path) -> None:
    """A move gets half of 1 Gbit/s. The writer has one request of 1 MiB in flight."""
    size = 512 * MIB
    with (Cluster(directory, zones=1, servers_per_zone=4, server_bandwidth="1Gbit") as cluster,
          ThreadPoolExecutor(1) as executor):
        configure_standbys(cluster, "off")
        uri = create_full_volume(cluster, size)
        job = Job("writer", "write", MIB, 1, 1, range_size=size, fio_options=("--rate=200m",))
        writer = executor.submit(run_fio, job, [f"--uri={uri}"], 30, "--ioengine=nbd")
        time.sleep(3)
        measure_move(cluster, uri, size, "drain", cluster.get_volume("volume")["mirror"])
        print(f"the fast writer's p99.9: {writer.result().p999_us / 1000:.0f} ms", flush=True)


def measure_reboot(directory: Path) -> None:
    with Cluster(directory, zones=1, servers_per_zone=4) as cluster:
        configure_standbys(cluster, "off")
        uri = create_full_volume(cluster, GIB)
        server = cluster.get_volume("volume")["primary"]
        measure_move(cluster, uri, GIB, "maintenance", server)
        with probe_writes(uri, GIB) as latencies:
            cluster.stop_processes(server)
            time.sleep(3)
            cluster.start_processes(server)
        print(f"restart: longest write {1000 * max(latencies):.0f} ms", flush=True)
        measure_move(cluster, uri, GIB, "resume", server)


CASES: dict[str, Callable[[Path], None]] = {
    "link-share": measure_link_share, "fast-writer": measure_fast_writer,
    "reboot": measure_reboot, "overlay": measure_overlay_copy}


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m bench.copies", description=__doc__)
    parser.add_argument("cases", nargs="+", choices=CASES)
    parser.add_argument("--directory", type=Path, help="where the data goes; /dev/shm for tmpfs")
    parser.add_argument("--repeat-count", type=int, default=3)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="bulkhead-bench-", dir=options.directory) as directory:
        for name in options.cases * options.repeat_count:
            CASES[name](Path(directory, "cluster"))


if __name__ == "__main__":
    main()
