"""Measures backups and restores against the rates of the disk and the store, and incrementals."""

import argparse
import os
import random
import shutil
import subprocess
import time
from collections import defaultdict
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

from bench.measurement import format_range, print_header, print_row
from harness import GIB, KIB, MIB, Cli, Cluster, FioJob, connect_nbd, write_range
from harness.s3_server import BUCKET, S3Server

PACK_SIZE = 4 * MIB
STORES = ["directory", "s3"]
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


def measure_disk(directory: Path, size: int) -> tuple[float, float]:
    """Returns the seconds for durable writes and for direct reads."""
    directory.mkdir()
    seconds = (measure_seconds(run_fio, directory, size, "--rw=write", "--fsync=1"),
               measure_seconds(run_fio, directory, size, "--rw=read", "--direct=1"))
    shutil.rmtree(directory)
    return seconds


def measure_s3(server: S3Server, size: int) -> tuple[float, float]:
    """Returns the seconds for PUT and for GET requests, whose payload is not signed."""
    pack_path = server.directory / "pack"
    pack_path.write_bytes(os.urandom(PACK_SIZE))
    seconds = (measure_seconds(run_curl, server, size, "-T", pack_path),
               measure_seconds(run_curl, server, size))
    run_curl(server, size, "--request", "DELETE")
    return seconds


def measure_commands(cli: Cli, url: str) -> tuple[float, float]:
    """Returns the seconds of a full backup and of its restore."""
    create_seconds = measure_seconds(cli.run, "backup", "create", "full@one", "--to", url)
    backup = [cli.run("backup", "list", "--from", url)["backups"][0]["id"], "--from", url]
    restore_seconds = measure_seconds(
        cli.run, "backup", "restore", *backup, "--name", "copy", "--zone", "a")
    cli.run("volume", "delete", "copy", "--purge")
    cli.run("backup", "delete", *backup)
    return create_seconds, restore_seconds


def measure_rates(cluster_directory: Path, store_directory: Path, size: int,
                  stores: list[str]) -> None:
    """Each limit is measured just before the command that it limits."""
    samples = defaultdict(list)
    with Cluster(cluster_directory / "cluster", zones=1, servers_per_zone=2) as cluster, \
            ExitStack() as stack:
        server = stack.enter_context(S3Server(store_directory / "s3")) if "s3" in stores else None
        os.environ.update(server.environment if server else {})
        cluster.create_volume("full", size)
        with FioJob(cluster.attach_volume("full"), rw="write", bsrange=None, bs="1M", verify=None,
                    refill_buffers=1) as job:
            job.wait_for_report(600)
        cluster.cli.run("snapshot", "create", "full@one")
        for store in stores:
            disk_write, disk_read = measure_disk(cluster_directory / "probe", size)
            store_write, store_read = (measure_s3(server, size) if server and store == "s3"
                                       else measure_disk(store_directory / "probe", size))
            create, restore = measure_commands(cluster.cli, (
                f"s3://{BUCKET}/bench" if store == "s3" else (store_directory / "store").as_uri()))
            # Both replicas are on one disk here, so a restore writes to it twice.
            for command, seconds, limit_seconds in (
                    ("create", create, max(disk_read, store_write)),
                    ("restore", restore, max(2 * disk_write, store_read))):
                samples[store, command].append((
                    size / MIB / seconds, size / MIB / limit_seconds, limit_seconds / seconds))
    print_header("Store", "Command", "MiB/s", "The slower of disk and store, MiB/s", "Ratio")
    for names, values in samples.items():
        print_row(*names, *map(format_range, zip(*values)))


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
    parser.add_argument("--cluster-directory", type=Path, help="for the rates; /dev/shm for tmpfs")
    parser.add_argument("--store-directory", type=Path, help="likewise")
    parser.add_argument("--size-mib", type=int, default=1024, help="of the full backups")
    parser.add_argument("--repeat-count", type=int, default=3)
    parser.add_argument("--stores", nargs="+", choices=STORES, default=STORES)
    parser.add_argument("--only", choices=("rates", "incrementals"))
    options = parser.parse_args()
    if options.only != "incrementals":
        with TemporaryDirectory(prefix="bulkhead-", dir=options.cluster_directory) as cluster, \
                TemporaryDirectory(prefix="bulkhead-", dir=options.store_directory) as store:
            measure_rates(Path(cluster), Path(store), options.size_mib * MIB,
                          options.stores * options.repeat_count)
    if options.only != "rates":
        # A file on ext4 cannot hold a volume of 16 TiB.
        with TemporaryDirectory(prefix="bulkhead-", dir="/dev/shm") as directory:
            print_header("Volume", "Writes", "Incremental, s", "Uploaded, MiB")
            for volume_size in (GIB, 16 * 1024 * GIB):
                measure_incrementals(Path(directory), volume_size, options.repeat_count)


if __name__ == "__main__":
    main()
