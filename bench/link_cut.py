"""Cuts the link under one fully written volume, and prints its writer's stall and throughput."""

import argparse
import tempfile
import time
from pathlib import Path

from harness import KIB, MIB, Cluster, connect_nbd, generate_data, write_range
from scenarios.network import Firewall

VOLUME_SIZE = 512 * MIB
CUT_SECONDS = 3


def measure_cut(cluster: Cluster, firewall: Firewall, name: str, write_size: int) -> None:
    volume = cluster.create_volume(name, VOLUME_SIZE)
    handle = connect_nbd(cluster.attach_volume(name))
    fill = generate_data(16 * MIB)
    for offset in range(0, VOLUME_SIZE, len(fill)):
        write_range(handle, fill, offset)
    firewall.set_partitioned([cluster.get_process(volume["mirror"])])
    latencies: list[float] = []
    while sum(latencies[1:]) < CUT_SECONDS:
        start = time.monotonic()
        write_range(handle, fill[:write_size], len(latencies) * write_size % VOLUME_SIZE)
        latencies.append(time.monotonic() - start)
    firewall.set_partitioned([])
    print(f"writes of {write_size // KIB} KiB: stall {max(latencies):.2f} s, then "
          f"{(len(latencies) - 1) * write_size / MIB / sum(latencies[1:]):.1f} MiB/s; "
          f"{cluster.get_recovery_status()['copied_bytes_total']} bytes copied", flush=True)
    handle.shutdown()
    cluster.cli.run("volume", "detach", name)
    cluster.wait_for_health(name)
    cluster.cli.run("volume", "delete", name, "--purge")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--data-directory", type=Path, default=Path(tempfile.gettempdir()))
    with (tempfile.TemporaryDirectory(dir=parser.parse_args().data_directory) as directory,
          Cluster(Path(directory, "cluster"), zones=1, netns=True) as cluster):
        firewall = Firewall(str(cluster.get_router_namespace()))
        firewall.install_rules(
            cluster.list_processes("server"), cluster.list_processes("placement"))
        for index, write_size in enumerate(3 * [4 * KIB, 16 * MIB]):
            measure_cut(cluster, firewall, f"volume-{index}", write_size)


if __name__ == "__main__":
    main()
