"""Measures backups and restores against the rates of the disk and the store, and incrementals."""

import argparse
import os
import random
import shutil
import subprocess
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path
from typing import Any

from bench.measurement import format_range, print_header, print_row
from harness import GIB, KIB, MIB, Cluster, FioJob, connect_nbd, write_range
from harness.s3_server import BUCKET, S3Server

PACK_SIZE = 4 * MIB
THREAD_COUNT = 16  # The default of the backup commands.


def measure_seconds(run: Callable[..., Any], *arguments: object) -> float:
    started_at = time.monotonic()
    run(*arguments)
    return time.monotonic() - started_at


def run_fio(directory: Path, size: int, *options: str) -> None:
    subprocess.run(["fio", "--name=probe", f"--directory={directory}", f"--bs={PACK_SIZE}",
                    f"--numjobs={THREAD_COUNT}", f"--size={size // THREAD_COUNT}", "--thread",
                    "--fallocate=none", *options], check=True, stdout=subprocess.DEVNULL)


def run_curl(server: S3Server, size: int, *options: object) -> None:
    subprocess.run([*server.make_curl_command(), "--parallel", "--parallel-immediate",
                    "--no-progress-meter", "--parallel-max", str(THREAD_COUNT), *map(str, options),
                    f"http://{server.address}/{BUCKET}/probe/[1-{size // PACK_SIZE}]"],
                   check=True, stdout=subprocess.DEVNULL)


def measure_round(cluster: Cluster, server: S3Server, directory: Path,
                  size: int) -> dict[str, float]:
    """Returns the seconds of each step. Each limit is measured just before what it limits."""
    cli, seconds = cluster.cli, {}
    directory.mkdir()
    seconds["Disk: fio, durable writes"] = measure_seconds(
        run_fio, directory, size, "--rw=write", "--fsync=1")
    seconds["Disk: fio, direct reads"] = measure_seconds(
        run_fio, directory, size, "--rw=read", "--direct=1")
    shutil.rmtree(directory)
    for name, url in (("Directory", directory.as_uri()), ("S3", f"s3://{BUCKET}/bench")):
        if name == "S3":
            pack_path = server.directory / "pack"
            pack_path.write_bytes(os.urandom(PACK_SIZE))
            seconds["S3: curl, PUT"] = measure_seconds(run_curl, server, size, "-T", pack_path)
            seconds["S3: curl, GET"] = measure_seconds(run_curl, server, size)
            run_curl(server, size, "--request", "DELETE")
        seconds[f"{name}: backup create"] = measure_seconds(
            cli.run, "backup", "create", "full@one", "--to", url)
        backup = [cli.run("backup", "list", "--from", url)["backups"][0]["id"], "--from", url]
        seconds[f"{name}: backup verify"] = measure_seconds(cli.run, "backup", "verify", *backup)
        seconds[f"{name}: backup restore"] = measure_seconds(
            cli.run, "backup", "restore", *backup, "--name", "copy", "--zone", "a")
        cli.run("volume", "delete", "copy", "--purge")
        cli.run("backup", "delete", *backup)
    shutil.rmtree(directory)
    return seconds


def measure_rates(directory: Path, size: int, repeat_count: int) -> None:
    rates = defaultdict(list)
    with Cluster(directory / "cluster", zones=1, servers_per_zone=2) as cluster, \
            S3Server(directory / "s3") as server:
        os.environ.update(server.environment)
        cluster.create_volume("full", size)
        with FioJob(cluster.attach_volume("full"), rw="write", bsrange=None, bs="1M", verify=None,
                    refill_buffers=1) as job:
            job.wait_for_report(600)
        cluster.cli.run("snapshot", "create", "full@one")
        for _ in range(repeat_count):
            for name, seconds in measure_round(cluster, server, directory / "store", size).items():
                rates[name].append(round(size / MIB / seconds))
    print_header("Step", "MiB/s")
    for name, values in rates.items():
        print_row(name, format_range(values))


def measure_incrementals(directory: Path, volume_size: int, repeat_count: int) -> None:
    """The volume has data in each GiB, so the backups have an index for each."""
    generator, url = random.Random(1), (directory / "incrementals").as_uri()
    with Cluster(directory / "cluster", zones=1, servers_per_zone=2,
                 server_capacity=volume_size * 5 // 4 + 4 * GIB) as cluster:
        cluster.create_volume("db", volume_size)
        handle = connect_nbd(cluster.attach_volume("db"))
        for offset in range(0, volume_size, GIB):
            write_range(handle, os.urandom(4 * KIB), offset)
        write_range(handle, os.urandom(256 * MIB))
        changes = [(0, 0), (256, 4 * KIB), (16, MIB), (256, MIB)]
        samples = defaultdict(list)
        for number, (write_count, write_size) in enumerate([(0, 0), *changes * repeat_count]):
            # Small writes are scattered over the volume, and large ones replace dense data.
            offsets = range(0, volume_size if write_size < MIB else 256 * MIB, write_size or MIB)
            for offset in generator.sample(offsets, write_count):
                write_range(handle, os.urandom(write_size), offset)
            cluster.cli.run("snapshot", "create", f"db@s{number}")
            started_at = time.monotonic()
            backup = cluster.cli.run("backup", "create", f"db@s{number}", "--to", url)
            if number > 0:
                samples[write_count, write_size].append(
                    (round(time.monotonic() - started_at, 2), backup["uploaded_bytes"] / MIB))
                cluster.cli.run("snapshot", "delete", f"db@s{number - 1}")
    shutil.rmtree(directory / "incrementals")
    for (write_count, write_size), values in samples.items():
        print_row(f"{volume_size // GIB} GiB", f"{write_count} x {write_size // KIB} KiB",
                  *map(format_range, zip(*values)))


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m bench.backups", description=__doc__)
    parser.add_argument("--directory", type=Path, help="for the rates; /dev/shm for tmpfs")
    parser.add_argument("--size-mib", type=int, default=1024, help="of the full backups")
    parser.add_argument("--repeat-count", type=int, default=3)
    parser.add_argument("--only", choices=("rates", "incrementals"))
    options = parser.parse_args()
    if options.only != "incrementals":
        with tempfile.TemporaryDirectory(prefix="bulkhead-", dir=options.directory) as directory:
            measure_rates(Path(directory), options.size_mib * MIB, options.repeat_count)
    if options.only != "rates":
        # A file on ext4 cannot hold a volume of 16 TiB.
        with tempfile.TemporaryDirectory(prefix="bulkhead-", dir="/dev/shm") as directory:
            print_header("Volume", "Writes", "Incremental, s", "Uploaded, MiB")
            for volume_size in (GIB, 16 * 1024 * GIB):
                measure_incrementals(Path(directory), volume_size, options.repeat_count)


if __name__ == "__main__":
    main()
