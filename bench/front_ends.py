"""Compares the front ends with one verifying load generator, in alternating runs."""

import argparse
import tempfile
from pathlib import Path
from typing import Any

from bench.healthy_io import prefill_volumes, run_library_job
from bench.measurement import Job, format_range, get_cpu_seconds, print_header, print_row
from harness import KIB, MIB, Cluster

PROTOCOLS = ("nbd", "vhost-user-blk")
JOBS = [
    Job(f"{pattern.removeprefix('rand')}-{name}", pattern, *shape)
    for name, shape in (("qd1", (4 * KIB, 1, 1)), ("1x128", (4 * KIB, 1, 128)),
                        ("4x32", (4 * KIB, 4, 32)), ("16k-4x32", (16 * KIB, 4, 32)),
                        ("1m", (MIB, 1, 16)))
    for pattern in ("randwrite", "randread")]


def attach_volumes(cluster: Cluster, names: list[str], protocol: str) -> list[Any]:
    for name in names:
        cluster.cli.run("volume", "detach", name)
    return [cluster.cli.run("volume", "attach", name, "--protocol", protocol) for name in names]


def create_volumes(cluster: Cluster, prefix: str, options: argparse.Namespace,
                   *create_options: str) -> list[str]:
    """Returns the names of volumes that are written in full."""
    names = [f"{prefix}-{index}" for index in range(max(job.volume_count for job in JOBS))]
    for name in names:
        cluster.cli.run("volume", "create", name, "--zone", "a", "--standby", "off",
                        "--size", options.volume_mib * MIB, *create_options)
    prefill_volumes(cluster, attach_volumes(cluster, names, PROTOCOLS[0]), options)
    return names


def compare_variants(cluster: Cluster, variants: dict[str, tuple[list[str], str]],
                     options: argparse.Namespace) -> None:
    """Each variant has its volumes' names and its protocol."""
    agent_pids = [agent.pid for agent in cluster.list_processes("agent") if agent.pid]
    print_header("Job", *(f"{variant}, {unit}" for variant in variants
                          for unit in ("IOPS", "agent's us")))
    for job in (job for job in JOBS if job.name in options.jobs):
        columns: list[list[float]] = [[] for _ in range(2 * len(variants))]
        for _ in range(options.repeat_count):
            for variant, rates, costs in zip(variants.values(), columns[::2], columns[1::2]):
                attachments = attach_volumes(cluster, *variant)
                start_seconds = get_cpu_seconds(agent_pids)
                rates.append(run_library_job(cluster, attachments, job, options).iops)
                costs.append((get_cpu_seconds(agent_pids) - start_seconds) * 1e6
                             / (rates[-1] * options.seconds))
        print_row(job.name, *map(format_range, columns))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, default=Path("/dev/shm"))
    job_names = [job.name for job in JOBS]
    parser.add_argument("--jobs", nargs="+", choices=job_names, default=job_names)
    parser.add_argument("--volume-mib", type=int, default=128)
    parser.add_argument("--seconds", type=float, default=2)
    parser.add_argument("--repeat-count", type=int, default=3)
    parser.add_argument("--encryption", action="store_true",
                        help="compare plaintext and encrypted volumes through NBD instead")
    parser.set_defaults(encrypt=False)
    options = parser.parse_args()
    with (tempfile.TemporaryDirectory(dir=options.directory) as directory,
          Cluster(Path(directory) / "cluster", zones=1, servers_per_zone=2,
                  server_capacity="2GiB") as cluster):
        names = create_volumes(cluster, "volume", options)
        variants = {protocol: (names, protocol) for protocol in PROTOCOLS}
        if options.encryption:
            encrypted_names = create_volumes(cluster, "encrypted", options, "--encrypt")
            variants = {"plaintext": (names, "nbd"), "encrypted": (encrypted_names, "nbd")}
        compare_variants(cluster, variants, options)


if __name__ == "__main__":
    main()
