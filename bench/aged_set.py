"""Measures what wire encryption and standbys cost on one aged set of volumes.

Aging takes minutes, so the cluster's directory is kept for later runs. Remove it afterwards.
"""

import argparse
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from bench.healthy_io import JOBS, age_volumes, prefill_volumes, spread_job
from bench.measurement import (
    format_range, get_cpu_seconds, print_header, print_row, run_fio, set_standbys)
from harness import MIB, Cluster, wait_until

SERVER_COUNT = 4
AGED_JOBS = JOBS[:6]
VARIANTS = ["plaintext", "encrypted", "standbys", "encrypted-standbys"]


@contextmanager
def run_cluster(cluster: Cluster) -> Iterator[None]:
    """Keeps the cluster's directory."""
    cluster.start()
    try:
        yield
    finally:
        cluster.stop()


def set_encryption(cluster: Cluster, is_enabled: bool) -> None:
    old, new = ("between-machines", "always") if is_enabled else ("always", "between-machines")
    processes = cluster.list_processes("server") + cluster.list_processes("agent")
    for process in processes:
        config = process.config_path.read_text().replace(f'"{old}"', f'"{new}"')
        if f'"{new}"' not in config:
            raise RuntimeError(f"{process.config_path} does not set tls.encryption")
        process.config_path.write_text(config)
    cluster.restart_processes(*(process.name for process in processes))


def attach_volumes(cluster: Cluster, names: list[str]) -> list[str]:
    for name in names:
        cluster.wait_for_health(name)
    return list(map(cluster.attach_volume, names))


def create_aged_volumes(cluster: Cluster, names: list[str], options: argparse.Namespace) -> None:
    set_standbys(cluster, False)
    for name in names:
        cluster.create_volume(name, options.volume_mib * MIB)
    uris = attach_volumes(cluster, names)
    prefill_volumes(cluster, [{"nbd_uri": uri} for uri in uris], options)
    age_volumes(uris)


def wait_for_standbys(cluster: Cluster) -> None:
    def is_first_pass_complete() -> bool:
        initial_bytes = cluster.get_recovery_status()["copied_bytes_total"]
        time.sleep(2)
        status = cluster.get_recovery_status()
        return bool(status["standby_count"] and 0 < initial_bytes == status["copied_bytes_total"])

    wait_until(is_first_pass_complete, "the standbys' first passes are complete", 120)


def measure_variant(
    cluster: Cluster, names: list[str], variant: str, options: argparse.Namespace
) -> None:
    set_standbys(cluster, False)
    set_encryption(cluster, "encrypted" in variant)
    targets = [f"--uri={uri}" for uri in attach_volumes(cluster, names)]
    jobs = [spread_job(job, len(names)) for job in AGED_JOBS]
    if "standbys" in variant:
        # Only a recently written volume gets a standby.
        run_fio(jobs[0], targets, 0.5, "--ioengine=nbd")
        set_standbys(cluster, True)
        wait_for_standbys(cluster)
    run_fio(jobs[0], targets, options.warmup_seconds, "--ioengine=nbd")
    pids = [server.pid for server in cluster.list_processes("server") if server.pid]
    for job in jobs:
        start_seconds = get_cpu_seconds(pids)
        sample = run_fio(job, targets, options.seconds, "--ioengine=nbd")
        cpu_us = 1e6 * (get_cpu_seconds(pids) - start_seconds) / (sample.iops * options.seconds)
        print_row(variant, job.name, format_range([sample.iops]),
                  format_range([sample.p99_us / 1000]), format_range([cpu_us]),
                  str(cluster.get_recovery_status()["standby_count"]))


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m bench.aged_set", description=__doc__)
    parser.add_argument("directory", type=Path, help="is created and aged unless it exists")
    parser.add_argument("--variants", nargs="*", choices=VARIANTS, default=VARIANTS * 3)
    parser.add_argument("--volume-count", type=int, default=32, choices=[8, 16, 32, 64])
    parser.add_argument("--volume-mib", type=int, default=384, help="of each volume")
    parser.add_argument("--fill-percent", type=int, default=92, help="of each server")
    parser.add_argument("--seconds", type=float, default=4, help="of each job")
    parser.add_argument("--warmup-seconds", type=float, default=15,
                        help="of uniform writes that refill the overlay before the jobs")
    options = parser.parse_args()
    names = [f"volume-{index}" for index in range(options.volume_count)]
    stored_mib = 2 * options.volume_count * options.volume_mib / SERVER_COUNT
    cluster = Cluster(options.directory, zones=1, servers_per_zone=SERVER_COUNT,
                      server_capacity=round(stored_mib * 100 / options.fill_percent) * MIB,
                      server_bandwidth="10Gbit", encryption="between-machines",
                      set=["server.preallocate=true"])
    if not options.directory.exists():
        with run_cluster(cluster):
            create_aged_volumes(cluster, names, options)
    print_header("Variant", "Job", "IOPS", "p99, ms", "Servers' CPU, us", "Standbys")
    for variant in options.variants:
        with run_cluster(cluster):
            measure_variant(cluster, names, variant, options)


if __name__ == "__main__":
    main()
