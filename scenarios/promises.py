"""The checks and measures that every scenario has."""

import math
import time
from collections import defaultdict
from itertools import pairwise
from typing import Any

from harness.api import ApiLoad
from scenarios import measures
from scenarios.operator_api import Listing
from scenarios.parameters import (
    ABANDONED_COPY_SECONDS, CHUNK_SIZE, MAX_STANDBY_WRITTEN_FRACTION, ZONES)
from scenarios.resources import set_session_niceness
from scenarios.run import RECOVERY_TIMEOUT_SECONDS, Run
from scenarios.testbed import MIN_CURRENT_SHARE, Testbed, wait_for_api

API_P99_LIMIT_MS = 200
# What a server did this long ago is in placement's status: a grant's term and a report's interval.
STATUS_AGE_SECONDS = 2
# kReclaimInterval in src/recovery/copy_target.cc, and a margin.
RECLAIM_INTERVAL_SECONDS = 4


def start_api_probe(testbed: Testbed, seconds: float = 1e7) -> ApiLoad:
    niceness = testbed.parameters.healthy_zone_niceness
    probe = ApiLoad(testbed.cluster.config_path, "rate", "--zones", "b,c", "--size", 4096,
                    "--rate", testbed.parameters.api_calls_per_second, "--seconds", seconds,
                    new_session=niceness != 0)
    if niceness != 0:
        set_session_niceness(probe.process.pid, niceness)
    return probe


def check_api_latency(run: Run, probe_result: Any, suffix: str = "") -> None:
    """The p99 is None if more than 1% of the calls failed."""
    run.result.add_check(
        f"P5: healthy zones' API p99, ms{suffix}", probe_result["p99_ms"], "<=", API_P99_LIMIT_MS)
    start = probe_result["start_unix_seconds"] - time.time() + time.monotonic() - run.started_at
    series = run.result.timelines.setdefault("API latency in healthy zones, ms", {})
    series[f"p99{suffix}"] = [(start + entry["second"], entry["p99_ms"])
                              for entry in probe_result.pop("timeline") if entry["p99_ms"]]
    del probe_result["operations"]
    run.result.measures[f"calls to the healthy zones{suffix}"] = probe_result


def evaluate_standbys(run: Run, expected_count: int) -> None:
    status = wait_for_api(run.testbed.api.get_recovery_status, "placement answers")
    if (run.parameters.written_fraction or 0) <= MAX_STANDBY_WRITTEN_FRACTION:
        run.result.add_check("volumes with a standby at the fault, %",
                             100 * status["standby_count"] / expected_count,
                             ">=", 100 * MIN_CURRENT_SHARE)
    run.result.add_target("standbys that are current at the fault, %",
                          100 * status["current_standby_count"] / expected_count,
                          ">=", 100 * MIN_CURRENT_SHARE)


def check_reads(run: Run, report: Any) -> None:
    summary = report["summary"]
    run.result.add_check("P1, P2: wrong reads and I/O errors", summary["violation_count"])
    run.result.add_check("P1: volumes not read back", summary["unverified_volume_count"])
    run.result.measures["load"] = summary | {"violations": report["violations"][:10]}


def check_write_gates(run: Run) -> None:
    violating_ids = set()
    for gate in run.write_gates:
        for volume_id in gate.volume_ids:
            acknowledged_at = run.volume_reports[volume_id]["first_ack_after_mark"][gate.mark_index]
            if acknowledged_at is not None and acknowledged_at < gate.until:
                violating_ids.add(volume_id)
    run.result.add_check("P3: volumes that acknowledged a write with one copy", len(violating_ids))
    checked_count = len(
        {(gate.mark_index, volume_id) for gate in run.write_gates for volume_id in gate.volume_ids})
    run.result.measures["written_volume_count_checked_for_p3"] = checked_count
    # A scenario whose replicas all stay live records no gate.
    if run.write_gates:
        run.result.add_check("coverage of P3: volumes with a writer", checked_count, ">=", 1)


def check_budget(run: Run) -> None:
    samples = run.monitor.counters
    peak_rate = max(rate for _, rate in measures.compute_window_rates(samples))
    run.result.add_check("P4: recovery traffic in the busiest 1 s window, % of the budget",
                         100 * peak_rate / run.parameters.budget_bytes_per_second, "<=", 100)
    gaps = [second.finished_at - first.started_at for first, second in pairwise(samples)]
    run.result.measures["recovery_traffic"] = {
        "total_bytes": samples[-1].recovery_bytes - samples[0].recovery_bytes,
        "peak_bytes_per_second": peak_rate,
        "sample_gap_p99_seconds": measures.compute_quantile(gaps, 0.99),
        "sample_gap_max_seconds": max(gaps)}


def discard_unproven_copies(run: Run) -> None:
    """Acts as the operator for the kept copies that docs/operating/former-members.md leaves to one.

    A copy's later writes are unproven only if its former peer has restarted. Any other kept copy
    stays, and counts as a leak.
    """
    api = run.testbed.api
    pids = {server.name: server.pid for server in run.testbed.cluster.list_processes("server")}
    restarted_names = {server.name for server in run.testbed.servers
                       if pids[server.name] != server.pid}
    for volume_id in run.testbed.list_volumes("a").volumes:
        for copy in api.call("GET", f"/v1/volumes/{volume_id}/kept-copies")["kept_copies"]:
            if copy["reason"] == "later_writes" and restarted_names - {copy["server"]}:
                run.record_event(f"discard the kept copy of {volume_id} on {copy['server']}")
                api.call("POST", f"/v1/volumes/{volume_id}/discard-copy",
                         {key: copy[key] for key in ("server", "member_epoch", "last_sequence")})


def wait_for_no_surplus(run: Run) -> None:
    """Waits until no zone's servers report space beyond two replicas of each volume."""
    expected_bytes = {
        zone: sum(2 * math.ceil(volume["size_bytes"] / CHUNK_SIZE) * CHUNK_SIZE
                  for volume in run.testbed.list_volumes(zone).volumes.values())
        for zone in ZONES}

    def has_no_surplus() -> bool:
        time.sleep(STATUS_AGE_SECONDS)
        statuses = {zone: run.testbed.api.get_recovery_status(zone) for zone in ZONES}
        if statuses["a"]["provisioned_bytes"] > expected_bytes["a"]:
            discard_unproven_copies(run)
        return all(status["provisioned_bytes"] == expected_bytes[zone]
                   and status["active_count"] + status["standby_count"] == 0
                   for zone, status in statuses.items())

    try:
        wait_for_api(has_no_surplus, "abandoned copies are deleted")
    except TimeoutError as error:
        run.record_event(str(error))
        run.result.measures["recovery_status_with_surplus"] = run.testbed.api.get_recovery_status(
            entry_limit=10)


def check_recovery(run: Run, max_provisioned_percentage: float) -> None:
    """Waits, with no operator action, for full redundancy."""
    api = run.testbed.api
    try:
        run.wait_for_redundancy()
        run.record_event("full redundancy")
        # A second sample could catch the cutover of a copy that lost its race with a rejoin.
        unhealthy_count = 0
    except TimeoutError as error:
        run.record_event(str(error))
        summary = wait_for_api(api.list_servers, "zone a lists its servers")["summary"]
        unhealthy_count = max(summary["degraded_count"] + summary["unavailable_count"], 1)
    run.result.add_check("volumes without full redundancy at the end", unhealthy_count)
    check_space(run, max_provisioned_percentage)


def check_space(run: Run, max_provisioned_percentage: float) -> None:
    """A re-mirror may exceed a server's capacity with its size, for a time, but not with data."""
    def get_provisioned_percentage() -> float:
        servers = wait_for_api(run.testbed.api.list_servers, "zone a lists its servers")["servers"]
        return float(100 * max(
            server["provisioned_bytes"] / server["capacity_bytes"] for server in servers))

    # The pause before the check of the disks would keep the copy of a move that is under way.
    def is_settled() -> bool:
        return get_provisioned_percentage() <= 100 and all(
            entry["purpose"] != "overcommit"
            for entry in run.testbed.api.get_recovery_status(entry_limit=1000)["entries"])

    try:
        wait_for_api(is_settled, "no server is overcommitted", RECOVERY_TIMEOUT_SECONDS)
    except TimeoutError as error:
        run.record_event(str(error))
    run.result.add_check("fullest server at the end: provisioned, % of its capacity",
                         get_provisioned_percentage(), "<=", 100)
    run.result.add_check("fullest server at any time: stored, % of its capacity",
                         100 * run.monitor.max_stored_bytes / run.parameters.server_capacity,
                         "<=", 100)
    run.result.add_check("fullest server at any time: provisioned, % of its capacity",
                         100 * max(sample.max_server_utilization for sample in run.monitor.zone),
                         "<=", max_provisioned_percentage)


def check_disks(run: Run) -> None:
    """Stops the cluster, and compares the replicas on its disks with each other and the records."""
    testbed = run.testbed
    # Standby copies and moves under way are not leaks, and end with these settings. The pause
    # also ends the moves off a server that was slow, which go on for 30 s.
    for zone in ZONES:
        testbed.update_recovery_settings(
            zone, is_standby_enabled=False, is_rebalancing_enabled=False, is_paused=True)
    reclaimed_at = time.monotonic() + ABANDONED_COPY_SECONDS + RECLAIM_INTERVAL_SECONDS
    wait_for_no_surplus(run)
    if run.parameters.has_standbys:
        # No status shows a standby that a move has just left behind, because it reserves nothing.
        time.sleep(max(0, reclaimed_at - time.monotonic()))
    listing = Listing(time.monotonic(), {})
    for zone in ZONES:
        listing.volumes.update(testbed.list_volumes(zone).volumes)
    failures = testbed.find_unexpected_exits()
    testbed.cluster.stop()
    failures += testbed.cluster.find_crashes()
    run.result.add_check("daemons that crashed", len(failures))
    run.result.measures["crashes"] = failures[:10]

    digests: dict[str, list[str]] = defaultdict(list)
    leaked_replicas = []
    for replica in testbed.read_replica_digests():
        server = replica["server"]
        volume_id = f"vol-{server.zone}-0-{replica['volume_id']:016x}"
        if volume_id in listing.volumes and server.name in listing.get_members(volume_id):
            digests[volume_id].append(replica["digest"])
        # A cached copy reserves no space. Its server learns of a delete only within 30 s.
        elif not replica["is_cached"]:
            leaked_replicas.append(f"{volume_id} on {server.name}")
    run.result.add_check("replicas on disk that no volume names", len(leaked_replicas))
    run.result.measures["leaked_replicas"] = leaked_replicas[:10]
    run.result.add_check("P1: volumes without two identical replicas on disk", sum(
        len(digests[volume_id]) != 2 or len(set(digests[volume_id])) != 1
        for volume_id in run.volume_reports))


def evaluate_stalls(run: Run, report: Any, fault_started_at: float) -> None:
    by_group = defaultdict(list)
    for volume in report["volumes"]:
        if volume["write_count"] > 0 or volume["write_stall"]["is_open"]:
            by_group[volume["group"]].append(volume)
    for group, volumes in sorted(by_group.items()):
        run.result.measures[f"{group} volumes"] = {
            kind: measures.summarize_stalls([volume[kind]["seconds"] for volume in volumes])
            for kind in ("write_stall", "read_stall")}
    run.result.measures["most_stalled_unaffected_volumes"] = [
        {"id": volume["id"], "stall_seconds": volume["write_stall"]["seconds"],
         "start_seconds": volume["write_stall"]["start"] - run.started_at,
         "writes_per_second": volume["write_count"] / (report["stop"] - report["start"])}
        for volume in sorted(by_group["unaffected"],
                             key=lambda volume: -float(volume["write_stall"]["seconds"]))[:10]]
    run.result.measures["exposure_volume_seconds"] = measures.compute_exposure(run.monitor.zone)

    run.result.add_target("unaffected volumes: stall max, s", max(
        volume[kind]["seconds"] for volume in by_group["unaffected"]
        for kind in ("write_stall", "read_stall")), "<=", 1)
    quiet = measures.compute_write_p99(report, "unaffected", report["start"], fault_started_at)
    faulty = measures.compute_write_p99(report, "unaffected", fault_started_at, report["stop"])
    run.result.measures["unaffected_write_p99_seconds"] = {"quiet": quiet, "with_faults": faulty}
    run.result.add_target("unaffected volumes: write p99 over the quiet figure",
                          quiet and faulty and faulty / quiet, "<=", 1.5)
