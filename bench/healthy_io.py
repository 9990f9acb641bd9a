"""The healthy I/O path on four servers, beside the same jobs on the bare file system."""

import argparse
import dataclasses
import shutil
import statistics
import subprocess
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

from bench.measurement import (
    Job, Sample, format_range, get_cpu_seconds, get_resident_mib, get_written_bytes, print_header,
    print_row, run_fio)
from harness import KIB, MIB, Cluster, TenantLoad
from harness.api import Api
from harness.metrics import read_metrics

# The deep write jobs come first, because a server that is idle after aging drains its overlay.
JOBS = [
    Job("write-8x32", "randwrite", 4 * KIB, 8, 32),
    Job("write-8x32-zipf", "randwrite", 4 * KIB, 8, 32, is_skewed=True),
    Job("write-16k-8x32", "randwrite", 16 * KIB, 8, 32),
    # Its rates and latencies are those of the writes, which average 16 KiB.
    Job("mixed-8x32-zipf", "randrw", 16 * KIB, 8, 32, is_skewed=True, fio_options=(
        "--rwmixwrite=75", "--bssplit=4k/45:8k/15:16k/20:32k/10:64k/10", "--blockalign=4k")),
    Job("read-8x32", "randread", 4 * KIB, 8, 32),
    Job("read-1m", "read", MIB, 1, 16),
    Job("write-qd1", "randwrite", 4 * KIB, 1, 1),
    # The control for p99.9: its checkpoints have almost nothing to write.
    Job("write-qd1-64k-range", "randwrite", 4 * KIB, 1, 1, range_size=64 * KIB),
    Job("read-qd1", "randread", 4 * KIB, 1, 1),
    Job("write-1m", "write", MIB, 1, 16),
]
EXTRA_JOBS = [
    Job("write-512-qd1", "randwrite", 512, 1, 1),
    Job("write-512-sequential", "write", 512, 1, 32),
    Job("write-unaligned", "write", 5000, 1, 32),
    Job("write-64k-8x8", "randwrite", 64 * KIB, 8, 8),
    Job("write-32m", "write", 32 * MIB, 1, 2),
]


def print_samples(
    job: Job, interface: str, samples: list[Sample], roofline_iops: float | None = None
) -> None:
    costs = [[cost for sample in samples if (cost := getattr(sample, name))]
             for name in ("server_cpu_us", "written_block_count", "disk_request_count")]
    print_row(
        job.name, interface, format_range([sample.iops for sample in samples]),
        format_range([roofline_iops]) if roofline_iops else "",
        format_range([sample.iops * job.request_size / MIB for sample in samples]),
        format_range([sample.mean_us for sample in samples]),
        format_range([sample.p99_us for sample in samples]),
        format_range([sample.p999_us for sample in samples]),
        *(format_range(values) if values else "" for values in costs))


def measure_roofline(jobs: list[Job], options: argparse.Namespace) -> dict[Job, float]:
    """Returns the IOPS that prewritten files allow, with two copies of each write.

    A deep queue is not flushed: group commit amortizes that.
    """
    roofline = {}
    directory: Path = options.directory / "roofline"
    directory.mkdir()
    paths = [directory / str(index) for index in range(options.volume_count)]
    for path in paths:
        subprocess.run(["dd", "if=/dev/zero", f"of={path}", "bs=1M", f"count={options.volume_mib}",
                        "oflag=direct", "conv=fsync", "status=none"], check=True)
    targets = [f"--filename={path}" for path in paths]
    for job in jobs:
        if not job.is_portable:
            continue
        engine = ["--ioengine=io_uring"] if job.queue_depth > 1 else ["--sync=dsync"]
        variants = {"file, one copy": (job, engine)}
        if job.is_write and job.queue_depth == 1:
            # Both replicas are on this disk, and it flushes for one at a time.
            variants["file, two at once"] = (
                dataclasses.replace(job, volume_count=2), [*engine, "--ioengine=io_uring"])
        for name, (variant, arguments) in variants.items():
            samples = [run_fio(variant, targets, 2, "--direct=1", *arguments)
                       for _ in range(options.repeat_count)]
            print_samples(job, name, samples)
        median_iops = statistics.median(sample.iops for sample in samples)
        roofline[job] = median_iops / 2 if job.is_write else median_iops
    shutil.rmtree(directory)
    return roofline


def run_library_job(
    cluster: Cluster, attachments: list[Any], job: Job, options: argparse.Namespace
) -> Sample:
    with TenantLoad(
        cluster, attachments[:job.volume_count], threads=job.volume_count,
        duration=f"{options.seconds}s", queue_depth=job.queue_depth, request_size=job.request_size,
        write_fraction=int(job.is_write), sequential=not job.pattern.startswith("rand"),
        block_skew=0.99 if job.is_skewed else 0, always_encrypt=options.encrypt,
        prefill=options.volume_mib * MIB, prefilled=True,
    ) as load:
        report = load.wait_for_report()
    if not report["is_passed"]:
        raise RuntimeError(f"{job.name} failed verification: {report['violations']}")
    latency = report["summary"]["writes" if job.is_write else "reads"]
    return Sample(report["summary"]["iops"],
                  *(latency[f"{name}_seconds"] * 1e6 for name in ("mean", "p99", "p999", "max")))


def read_server_costs(cluster: Cluster) -> tuple[float, float, float]:
    """The microseconds of CPU, written blocks and disk requests of all servers so far."""
    servers = cluster.list_processes("server")
    pids = [server.pid for server in servers if server.pid]
    request_count = sum(
        value for server in servers for name, value in read_metrics(cluster, server.name).items()
        if name.startswith("server_disk_duration_seconds_count"))
    return get_cpu_seconds(pids) * 1e6, get_written_bytes(pids) / (4 * KIB), request_count


def measure_with_costs(
    cluster: Cluster, job: Job, run_job: Callable[[], Sample], seconds: float
) -> Sample:
    start_costs = read_server_costs(cluster)
    sample = run_job()
    cpu_us, block_count, request_count = (
        (end - start) / (sample.iops * seconds)
        for start, end in zip(start_costs, read_server_costs(cluster)))
    replica_count = 2 if job.is_write else 1
    return dataclasses.replace(
        sample, server_cpu_us=cpu_us, written_block_count=block_count / replica_count,
        disk_request_count=request_count / replica_count)


def prefill_volumes(cluster: Cluster, volumes: list[Any], options: argparse.Namespace) -> None:
    with TenantLoad(
        cluster, volumes, prefill=options.volume_mib * MIB, iops=0, duration="1ms"
    ) as prefill:
        prefill.wait_for_report()


def age_volumes(uris: list[str]) -> None:
    """Overwrites each block once, in random order."""
    command = ["fio", "--thread", "--ioengine=nbd", "--rw=randwrite", "--bs=4k", "--iodepth=32",
               "--random_generator=lfsr", "--refill_buffers"]
    for index, uri in enumerate(uris):
        command += [f"--name=job{index}", f"--uri={uri}"]
    subprocess.run(command, check=True, capture_output=True)


def measure_cluster(
    cluster: Cluster, jobs: list[Job], roofline: dict[Job, float], options: argparse.Namespace
) -> None:
    names = [f"volume-{index}" for index in range(options.volume_count)]
    Api.load(cluster.config_path).call("PATCH", "/v1/zones/a/recovery", {
        "is_standby_enabled": options.standbys, "standby_threshold_bytes": MIB})
    for name in names:
        cluster.create_volume(name, options.volume_mib * MIB)
    uris = [cluster.attach_volume(name) for name in names]
    pids = [process.pid for process in cluster.list_processes("server") if process.pid]
    if "nbd" in options.interfaces:
        prefill_volumes(cluster, [{"nbd_uri": uri} for uri in uris], options)
        if options.ages_volumes:
            age_volumes(uris)
    if options.standbys:
        print(f"{cluster.get_recovery_status()['standby_count']} volumes have a standby")

    resident_mib = 0.0
    for job in jobs if "nbd" in options.interfaces else []:
        run_job = partial(run_fio, job, [f"--uri={uri}" for uri in uris], options.seconds,
                          "--ioengine=nbd")
        samples = [measure_with_costs(cluster, job, run_job, options.seconds)
                   for _ in range(options.repeat_count)]
        print_samples(job, "NBD", samples, roofline.get(job))
        resident_mib = max(resident_mib, *map(get_resident_mib, pids))
    if "library" in options.interfaces:
        measure_library(cluster, names, jobs, roofline, options)
    if resident_mib:
        print(f"\nLargest server after any NBD job: {resident_mib:.0f} MiB resident", flush=True)


def measure_library(
    cluster: Cluster, names: list[str], jobs: list[Job], roofline: dict[Job, float],
    options: argparse.Namespace,
) -> None:
    for name in names:
        cluster.cli.run("volume", "detach", name)
    api = Api.load(cluster.config_path)
    attachments = [api.call("POST", f"/v1/zones/a/volumes/{name}/attach", {"host": "bench"})
                   for name in names]
    # The load generator verifies every block, and accepts only those that it has written.
    prefill_volumes(cluster, attachments, options)
    remaining_count: float = options.volume_count * options.volume_mib * MIB / JOBS[0].request_size
    while remaining_count > 0:
        sample = run_library_job(cluster, attachments, JOBS[0], options)
        remaining_count -= sample.iops * options.seconds
    for job in jobs:
        if job.is_portable:
            samples = [run_library_job(cluster, attachments, job, options)
                       for _ in range(options.repeat_count)]
            print_samples(job, "library", samples, roofline.get(job))


def spread_job(job: Job, volume_count: int) -> Job:
    """Keeps the total queue depth."""
    if job.volume_count == 1:
        return job
    return dataclasses.replace(job, volume_count=volume_count,
                               queue_depth=job.queue_depth * job.volume_count // volume_count)


def measure_healthy_io(options: argparse.Namespace) -> None:
    jobs = [spread_job(job, options.volume_count) for job in JOBS + EXTRA_JOBS
            if job.name in options.jobs]
    print(f"\nIn {options.directory}: servers={options.servers}, shards={options.shards}, "
          f"{options.volume_count} {'aged' if options.ages_volumes else 'fresh'} volumes of "
          f"{options.volume_mib} MiB, {options.fill_percent}% full, "
          f"{'with' if options.encrypt else 'without'} wire encryption\n")
    print_header("Job", "Through", "IOPS", "Roofline", "MiB/s", "Mean, us", "p99, us",
                 "p99.9, us", "Server CPU, us", "Written blocks", "Disk requests")
    roofline = measure_roofline(jobs, options) if "file" in options.interfaces else {}
    stored_mib = 2 * options.volume_count * options.volume_mib / options.servers
    capacity = round(stored_mib * 100 / options.fill_percent) * MIB
    with Cluster(
        options.directory / "cluster", zones=1, servers_per_zone=options.servers,
        server_capacity=capacity, shards=options.shards, metrics=True,
        set=["server.preallocate=true", *options.set],
        encryption="always" if options.encrypt else "between-machines",
    ) as cluster:
        measure_cluster(cluster, jobs, roofline, options)
