"""Builds a cluster, runs one scenario on it under load, and removes the cluster."""

import logging
import os
import random
import shutil
import statistics
import tempfile
import time
from contextlib import ExitStack
from dataclasses import asdict
from pathlib import Path
from typing import Any

from harness import MIB, Cluster, TenantLoad
from scenarios import promises
from scenarios.faults import SCENARIOS
from scenarios.faults.base import Scenario
from scenarios.monitor import Monitor, sample_resources
from scenarios.operator_api import Listing
from scenarios.parameters import LARGE_WRITE_SIZE, Parameters
from scenarios.resources import set_session_niceness
from scenarios.result import Result
from scenarios.run import Run
from scenarios.testbed import Testbed, get_cluster_options, get_names
from scenarios.timelines import add_timelines


def run_scenario(
    name: str, size: str, parameters: Parameters, seed: int, injected_bugs: list[str],
    data_directory: Path, output_directory: Path,
) -> Result:
    result = Result(name, size, seed, injected_bugs, asdict(parameters))
    with ExitStack() as cleanup:
        directory = Path(cleanup.enter_context(
            tempfile.TemporaryDirectory(prefix="scenarios-", dir=data_directory)))
        if parameters.control_niceness != 0:
            cleanup.callback(set_session_niceness, os.getpid(),
                             set_session_niceness(os.getpid(), parameters.control_niceness))
        cluster = Cluster(directory / "cluster", injected_bugs, **get_cluster_options(parameters))
        cleanup.callback(cluster.destroy)
        cleanup.callback(archive_logs, cluster, output_directory)
        testbed, attachments = build_testbed(cluster, parameters, result)
        generator = random.Random(seed)
        run_under_load(SCENARIOS[name](testbed, generator), testbed, attachments, generator, result)
    return result


def archive_logs(cluster: Cluster, output_directory: Path) -> None:
    if (cluster.directory / "logs").exists():
        shutil.make_archive(str(output_directory / "logs"), "gztar", cluster.directory, "logs")


def build_testbed(
    cluster: Cluster, parameters: Parameters, result: Result
) -> tuple[Testbed, list[Any]]:
    logging.info("starting %d servers", sum(parameters.server_counts))
    started_at = time.monotonic()
    cluster.start()
    testbed = Testbed(cluster, parameters)
    logging.info("creating %d volumes", sum(parameters.volume_counts))
    attachments = testbed.create_volumes()
    result.add_target("cluster start with all volumes, s", time.monotonic() - started_at, "<=", 180)

    # The servers report their new replicas for a few seconds.
    time.sleep(parameters.quiet_seconds / 5)
    first = sample_resources(testbed)
    time.sleep(parameters.quiet_seconds / 3)
    last = sample_resources(testbed)
    cores = {role: (seconds - first.cpu_seconds[role]) / (last.time - first.time)
             for role, seconds in last.cpu_seconds.items()}
    result.measures["idle_cores"] = cores
    result.add_target("idle cluster, cores", sum(cores.values()), "<=", 2)
    result.add_target("largest idle server, MiB", last.max_server_resident_bytes / MIB, "<=", 24)
    logging.info("idle: %.2f cores", sum(cores.values()))
    return testbed, attachments


def assign_load(
    attachments: list[Any], scenario: Scenario, listing: Listing, parameters: Parameters,
    generator: random.Random,
) -> None:
    """Sets each volume's `group` and fill, and a `weight` of 0 unless it has a writer."""
    affected_ids = (set(listing.volumes) if scenario.is_whole_zone_affected
                    else listing.find_volumes_on(get_names(scenario.victims)))
    unavailable_ids = listing.find_volumes_on(get_names(scenario.victims), member_count=2)
    for volume in attachments:
        volume["group"] = "affected" if volume["id"] in affected_ids else "unaffected"
        if scenario.are_victims_unreadable and volume["id"] in unavailable_ids:
            volume["group"] = "unavailable"
    for zone in sorted({volume["zone"] for volume in attachments}):
        volumes = [volume for volume in attachments
                   if volume["zone"] == zone and volume["size_bytes"] == parameters.volume_size]
        idle_count = int((1 - parameters.writer_fraction) * len(volumes))
        for volume in generator.sample(volumes, idle_count):
            volume["weight"] = 0
    # Standbys may replace every other lost member before a listing shows it to the check of P3.
    for volume in [volume for volume in attachments if volume["id"] in unavailable_ids][:1]:
        volume.pop("weight", None)
    for volume in attachments:
        if volume["group"] == "affected" and "weight" not in volume:
            volume["prefill_bytes"] = parameters.affected_fill_size or volume["prefill_bytes"]
    faulty_volumes = [volume for volume in attachments if volume["zone"] == "a"]
    if parameters.has_half_fills:
        for volume in faulty_volumes[1::2]:
            volume["prefill_bytes"] //= 2
    writers = [volume for volume in faulty_volumes if "weight" not in volume]
    for volume in writers[:parameters.large_mark_write_count]:
        volume["mark_write_bytes"] = LARGE_WRITE_SIZE


def run_under_load(
    scenario: Scenario, testbed: Testbed, attachments: list[Any], generator: random.Random,
    result: Result,
) -> None:
    parameters = testbed.parameters
    listing = testbed.list_volumes()
    assign_load(attachments, scenario, listing, parameters, generator)
    writer_ids = {volume["id"] for volume in attachments if "weight" not in volume}
    fill_sizes = {
        volume["id"]: volume["prefill_bytes"] for volume in attachments if volume["zone"] == "a"}
    result.measures |= {
        "budget_bytes_per_second": parameters.budget_bytes_per_second,
        "stored_bytes": sum(volume["prefill_bytes"] for volume in attachments),
        "stored_bytes_in_zone_a": sum(fill_sizes.values()),
        "writer_count": len(writer_ids),
        "processor_count": len(os.sched_getaffinity(0))}

    logging.info("filling the volumes")
    with ExitStack() as cleanup:
        load = cleanup.push(TenantLoad(
            testbed.cluster, attachments, iops=parameters.iops, seed=result.seed,
            threads=parameters.load_thread_count, stall_threshold="100ms",
            write_at_mark=parameters.writes_at_mark, restart_at_mark=parameters.restarts_at_mark))
        # Not in a `with` statement, which would leave the process behind if the prefill failed.
        load.__enter__()
        scenario.prepare_zone(testbed)
        if parameters.has_standbys:
            logging.info("waiting for the standbys")
            result.measures["standby_count"] = testbed.wait_for_standbys(
                scenario.count_standbys(parameters))
        monitor = Monitor(testbed, listing)
        run = Run(testbed, result, generator, listing, fill_sizes, writer_ids & fill_sizes.keys(),
                  load, monitor)
        logging.info("applying load")
        with monitor:
            fault_started_at = apply_faults(scenario, run)
        logging.info("reading everything back")
        report = load.stop()

    run.volume_reports = {volume["id"]: volume for volume in report["volumes"]}
    result.measures["load_average"] = statistics.mean(
        sample.load_average for sample in monitor.resources)
    promises.check_reads(run, report)
    promises.check_write_gates(run)
    promises.check_budget(run)
    promises.check_disks(run)
    promises.evaluate_stalls(run, report, fault_started_at)
    if "error" not in result.measures:
        scenario.evaluate(run)
    add_timelines(run, report)


def apply_faults(scenario: Scenario, run: Run) -> float:
    """Returns the time at which the quiet period ended."""
    with ExitStack() as cleanup:
        # The quiet figure includes the probe's load.
        probe = (cleanup.enter_context(promises.start_api_probe(run.testbed))
                 if scenario.has_api_probe else None)
        time.sleep(run.parameters.quiet_seconds)
        if run.parameters.has_standbys:
            promises.evaluate_standbys(run, scenario.count_standbys(run.parameters))
        fault_started_at = time.monotonic()
        try:
            scenario.inject_faults(run)
        except TimeoutError as error:
            # The evidence so far is worth a report.
            run.record_event(str(error))
            run.result.measures["error"] = str(error)
            run.testbed.end_faults()
        run.result.add_check("steps that timed out", int("error" in run.result.measures))
        promises.check_recovery(run, scenario.max_provisioned_percentage)
        if probe:
            promises.check_api_latency(run, probe.stop())
    return fault_started_at
