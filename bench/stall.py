"""Measures read and write stall when a server fails under a skewed, verified load. Needs root."""

import argparse
import os
import random
import tempfile
import time
from collections import defaultdict
from dataclasses import astuple, dataclass
from functools import partial
from pathlib import Path
from typing import Any

from bench.measurement import format_range, print_header, print_row, run_with_build
from bench.stall_cases import CASES, Case, Failure
from harness import BINARY_DIRECTORY, Cluster, Process, TenantLoad
from scenarios.faults.server_failure import fail_server
from scenarios.measures import compute_longest_stall, compute_write_p99
from scenarios.operator_api import Listing
from scenarios.parameters import MEGABYTE
from scenarios.run import RECOVERY_TIMEOUT_SECONDS, compute_copy_floor
from scenarios.testbed import Testbed, get_cluster_options, wait_for_api

# A cutover is listed before it is published, by one lease term at most.
PUBLICATION_SECONDS = 1.5
COLUMNS = ("Write stall, s", "Read stall, s", "Copy floor, s", "Recovery traffic, MB",
           "Unaffected write p99, quiet, ms", "during the stall, ms", "Load average")


@dataclass(frozen=True)
class Outage:
    start: float
    end: float
    affected_ids: set[str]
    copy_floor_seconds: float
    recovery_bytes: int


@dataclass(frozen=True)
class Sample:
    """One value for each of COLUMNS. The stalls are the longest of any affected volume."""

    write_stall_seconds: float
    read_stall_seconds: float
    copy_floor_seconds: float
    recovery_megabytes: float
    quiet_p99_ms: float | None
    stalled_p99_ms: float | None
    load_average: float


def create_volumes(testbed: Testbed, prefix: str) -> list[Any]:
    parameters = testbed.parameters
    batches = [(1, size) for size in parameters.large_volume_sizes]
    batches.append((parameters.volume_counts[0], parameters.volume_size))
    return [volume for index, (count, size) in enumerate(batches) if count > 0
            for volume in testbed.create_batch("a", f"{prefix}-{index}-", count, size, size)]


def find_victim(
    testbed: Testbed, listing: Listing, volumes: list[Any], failure: Failure
) -> Process:
    name = listing.volumes[volumes[failure.volume_index]["id"]][failure.role]
    return next(server for server in testbed.servers if server.name == name)


def assign_load(case: Case, volumes: list[Any], affected_ids: set[str], seed: int) -> None:
    """The large volumes, and those without a `weight` of 0, have a writer."""
    generator = random.Random(seed)
    for index, volume in enumerate(volumes):
        is_affected = volume["id"] in affected_ids
        volume["group"] = "affected" if is_affected else "unaffected"
        if index >= len(case.parameters.large_volume_sizes) and (
                generator.random() >= case.parameters.writer_fraction
                or (is_affected and case.has_witnesses)):
            volume["weight"] = 0


def wait_for_standby(testbed: Testbed) -> None:
    size = sum(testbed.parameters.large_volume_sizes)
    wait_for_api(lambda: int(testbed.api.get_recovery_status()["copied_bytes_total"]) >= size,
                 "the standby's first pass is complete", RECOVERY_TIMEOUT_SECONDS)


def inject_failure(testbed: Testbed, volumes: list[Any], failure: Failure) -> Outage:
    """Begins with a quiet period, whose random part varies the phase of the heartbeats."""
    time.sleep(testbed.parameters.quiet_seconds + random.random())
    listing = testbed.list_volumes()
    victim = find_victim(testbed, listing, volumes, failure)
    written_sizes = {one["id"]: one["prefill_bytes"] for one in volumes if "weight" not in one}
    affected_ids = listing.find_volumes_on([victim.name]) & written_sizes.keys()
    initial_bytes, *_ = testbed.firewall.read_counters()
    start = time.monotonic()
    with fail_server(testbed, victim, failure.kind):
        wait_for_api(
            lambda: affected_ids.isdisjoint(testbed.list_volumes().find_volumes_on([victim.name])),
            f"all written volumes have left {victim.name}", RECOVERY_TIMEOUT_SECONDS)
        final_bytes, *_ = testbed.firewall.read_counters()
        time.sleep(PUBLICATION_SECONDS)
        end = time.monotonic()
    floor_seconds = compute_copy_floor(testbed.parameters, listing, victim, written_sizes)
    return Outage(start, end, affected_ids, floor_seconds, final_bytes - initial_bytes)


def evaluate_outage(report: Any, outage: Outage, quiet_seconds: float) -> Sample:
    def find_stall(kind: str) -> float:
        return max((compute_longest_stall(volume[kind], outage.start, outage.end)
                    for volume in report["volumes"] if volume["id"] in outage.affected_ids),
                   default=0)

    def compute_p99_ms(start: float, end: float) -> float | None:
        seconds = compute_write_p99(report, "unaffected", start, end)
        return seconds and 1000 * seconds

    write_stall = find_stall("write_stall")
    return Sample(write_stall, find_stall("read_stall"), outage.copy_floor_seconds,
                  outage.recovery_bytes / MEGABYTE,
                  compute_p99_ms(outage.start - quiet_seconds, outage.start),
                  compute_p99_ms(outage.start, outage.start + write_stall), os.getloadavg()[0])


def run_trial(testbed: Testbed, case: Case, trial_index: int, seed: int) -> dict[Failure, Sample]:
    parameters, failures = case.parameters, case.trials[trial_index]
    volumes = create_volumes(testbed, f"trial{trial_index}")
    listing = testbed.list_volumes()
    victim_names = [find_victim(testbed, listing, volumes, failure).name for failure in failures]
    assign_load(case, volumes, listing.find_volumes_on(victim_names), seed)
    if case.is_sparse:
        volumes[0]["prefill_bytes"] = 0
    with TenantLoad(testbed.cluster, volumes, iops=parameters.iops, seed=seed, interval="100ms",
                    threads=parameters.load_thread_count, stall_threshold="10ms",
                    working_set=case.is_sparse and parameters.large_volume_sizes[0]) as load:
        if case.has_standby:
            wait_for_standby(testbed)
        outages = [inject_failure(testbed, volumes, failure) for failure in failures]
        report = load.stop()
    if not report["is_passed"]:
        raise RuntimeError(f"the load failed: {report['violations']}")
    return {failure: evaluate_outage(report, outage, parameters.quiet_seconds)
            for failure, outage in zip(failures, outages)}


def run_case(case: Case, data_directory: Path, seed: int) -> dict[Failure, Sample]:
    samples: dict[Failure, Sample] = {}
    # Without further configuration keys, which an older build would refuse.
    options = get_cluster_options(case.parameters)
    options.update(zones=1, set=[])
    with (tempfile.TemporaryDirectory(prefix="stall-", dir=data_directory) as directory,
          Cluster(Path(directory, "cluster"), **options) as cluster):
        testbed = Testbed(cluster, case.parameters)
        testbed.update_recovery_settings(is_standby_enabled=case.has_standby)
        for trial_index in range(len(case.trials)):
            samples |= run_trial(testbed, case, trial_index, seed)
    return samples


def format_column(values: tuple[float | None, ...]) -> str:
    measured = [value for value in values if value is not None]
    return format_range(measured) if measured else ""


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m bench.stall", description=__doc__)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=["single", "copy-625"],
                        help="`large` stores 24 GiB and `full` 45 GiB (default: %(default)s)")
    parser.add_argument("--builds", nargs="+", type=Path, default=[BINARY_DIRECTORY.parent],
                        help="build directories, whose runs alternate")
    parser.add_argument("--directory", type=Path, default=Path(tempfile.gettempdir()),
                        help="holds the clusters; /dev/shm for tmpfs (default: %(default)s)")
    parser.add_argument("--repeat-count", type=int, default=3)
    options = parser.parse_args()
    if os.geteuid() != 0:
        parser.error("network namespaces and nftables need root; run the command with sudo")
    return options


def main() -> None:
    options = parse_options()
    print_header("Case", "Failure", "Build", *COLUMNS)
    for name in options.cases:
        samples: dict[Failure, dict[Path, list[Sample]]] = defaultdict(lambda: defaultdict(list))
        for seed in range(1, options.repeat_count + 1):
            for build in options.builds:
                result = run_with_build(
                    build, partial(run_case, CASES[name], options.directory, seed))
                for failure, sample in result.items():
                    samples[failure][build].append(sample)
        for failure, samples_by_build in samples.items():
            for build, runs in samples_by_build.items():
                print_row(name, f"{failure.role} {failure.kind}", str(build),
                          *map(format_column, zip(*map(astuple, runs))))


if __name__ == "__main__":
    main()
