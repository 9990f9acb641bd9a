"""Compares ublk with the kernel's NBD client, in alternating runs in one emulated guest.

Emulation slows the agent and the kernel, so only the comparison means anything. There is no job
with a queue depth of 1, which would measure the delays of QEMU's network.
"""

import argparse
import json
import tempfile
from pathlib import Path

from bench.measurement import Job, format_range, print_header, print_row
from harness import KIB, MIB, Cluster
from harness.agent_guest import start_ublk_host
from harness.linux_guest import LinuxGuest

PROTOCOLS = ("nbd", "ublk")
VOLUME_SIZE = 32 * MIB
JOBS = [
    Job(f"{pattern.removeprefix('rand')}-{name}", pattern, request_size, 1, queue_depth)
    for name, request_size, queue_depth in (("qd32", 4 * KIB, 32), ("128k-qd8", 128 * KIB, 8))
    for pattern in ("randwrite", "randread")]


def attach_device(guest: LinuxGuest, protocol: str) -> str:
    """The volume is named after the protocol."""
    endpoint = guest.run_command(f"bulkhead volume attach {protocol} --protocol {protocol}")
    if protocol == "ublk":
        return endpoint
    guest.run_command(f"/sbin/nbd-client -unix {endpoint.partition('socket=')[2]} /dev/nbd0 "
                      "-block-size 4096 -connections 1 -timeout 0")
    return "/dev/nbd0"


def run_fio(guest: LinuxGuest, device_path: str, options: str) -> str:
    return guest.run_command(f"fio --name=job --thread --filename={device_path} --direct=1 "
                             f"--ioengine=libaio --output-format=json {options}")


def measure_iops(guest: LinuxGuest, device_path: str, job: Job, seconds: int) -> float:
    report = json.loads(run_fio(
        guest, device_path, f"--rw={job.pattern} --bs={job.request_size} "
        f"--iodepth={job.queue_depth} --time_based --ramp_time=1 --runtime={seconds}"))
    return float(report["jobs"][0]["write" if job.is_write else "read"]["iops"])


def compare_protocols(guest: LinuxGuest, options: argparse.Namespace) -> None:
    device_paths = [attach_device(guest, protocol) for protocol in PROTOCOLS]
    for path in device_paths:
        run_fio(guest, path, "--rw=write --bs=1m --iodepth=2 --verify=crc32c")
    print_header("Job", *(f"{protocol}, IOPS" for protocol in PROTOCOLS))
    for job in JOBS:
        runs = [[measure_iops(guest, path, job, options.seconds) for path in device_paths]
                for _ in range(options.repeat_count)]
        print_row(job.name, *map(format_range, zip(*runs)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, default=Path("/dev/shm"))
    parser.add_argument("--seconds", type=int, default=3)
    parser.add_argument("--repeat-count", type=int, default=3)
    options = parser.parse_args()
    with (tempfile.TemporaryDirectory(dir=options.directory) as directory,
          Cluster(Path(directory) / "cluster", zones=1, servers_per_zone=2,
                  server_capacity="1GiB") as cluster):
        for protocol in PROTOCOLS:
            cluster.create_volume(protocol, VOLUME_SIZE)
        with start_ublk_host(cluster, Path(directory)) as guest:
            compare_protocols(guest, options)


if __name__ == "__main__":
    main()
