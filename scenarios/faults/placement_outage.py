"""Recoveries race for the same volumes. Then placement is down in a storm, and meets a backlog."""

import json
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from typing import Any

from harness import BINARY_DIRECTORY, MIB, Process
from harness.api import ApiLoad
from scenarios.faults.base import Scenario, find_maximum
from scenarios.faults.server_failure import Failure, fail_server
from scenarios.operator_api import Listing
from scenarios.parameters import ABANDONED_COPY_SECONDS, MEGABYTE, Parameters
from scenarios.run import Run
from scenarios.testbed import get_names

DRIVER_TIMEOUT_SECONDS = 600
MINIMUM_PLACED_DUPLICATE_COUNT = 100
# The controller has succeeded placement by then, and has waited out its grants.
TAKEOVER_SECONDS = 6


def run_driver(namespace: str | None, *arguments: object) -> Any:
    command = ["ip", "netns", "exec", namespace, BINARY_DIRECTORY / "bulkhead-placement-driver"]
    return json.loads(subprocess.run(
        [str(argument) for argument in (*command, *arguments)], check=True, text=True,
        stdout=subprocess.PIPE, timeout=DRIVER_TIMEOUT_SECONDS).stdout)


class PlacementOutage(Scenario):
    # The races move the volumes, so the members at the start say nothing about the storm.
    is_whole_zone_affected = True
    are_victims_unreadable = False

    @classmethod
    def adjust_parameters(cls, parameters: Parameters, size: str) -> Parameters:
        # Only a volume that is being written can diverge in a race.
        return replace(parameters, writer_fraction=0.5, server_bandwidth=(
            5 * MEGABYTE if size == "stand-in" else parameters.server_bandwidth))

    def inject_faults(self, run: Run) -> None:
        testbed = run.testbed
        placements = testbed.select_processes("placement")
        testbed.kill_processes(placements)
        # A zone in a mass loss has no room, so only these creates can succeed.
        self.create_backlog = self._send_backlog(run, placements, {}, [])
        testbed.kill_processes(placements)
        self._race_recoveries(run, placements[0])
        testbed.start_processes(placements)
        run.wait_for_redundancy()
        self.failure = self._fail_server_in_outage(run, placements)

        run.record_event(f"{len(self.victims)} servers killed")
        testbed.kill_processes(self.victims)
        mark_index = run.add_mark()
        run.record_event("placement killed")
        testbed.kill_processes(placements)
        with ApiLoad(testbed.cluster.config_path, "retry", "--zone", "a", "--seconds", 3600,
                     "--callers", self._get_caller_count(run)) as callers:
            time.sleep(run.scale_duration(90))
            listing = run.record_write_gate(mark_index, self.victims)
            # The controller has served the writers so far, and idle volumes are held down. Only
            # this server's writers are sure to need a grant from the restarted placement.
            late_victims = [server for server in testbed.servers if server not in self.victims][:1]
            self.storm_backlog = self._send_backlog(run, placements, {
                server: self._make_report(run, server, listing) for server in self.victims},
                late_victims)
            time.sleep(run.scale_duration(10, minimum_seconds=2))
            run.record_event("the killed servers return")
            testbed.start_processes(self.victims + late_victims)
            run.wait_for_redundancy()
            time.sleep(run.scale_duration(10, minimum_seconds=4))
            run.result.measures["create_retries"] = callers.stop()
        self.final_names = [volume["name"] for volume in testbed.list_volumes().volumes.values()]

    def _fail_server_in_outage(self, run: Run, placements: list[Process]) -> Failure:
        testbed = run.testbed
        server = self.victims[0]
        if run.parameters.has_standbys:  # The races have used them.
            testbed.wait_for_standbys(self.count_standbys(run.parameters))
        standby_servers = testbed.find_standby_servers(
            testbed.list_volumes().find_volumes_on([server.name]) & run.writer_ids)
        run.record_event("placement killed")
        testbed.kill_processes(placements)
        # By then, a standby whose stream has ended is only a cached copy.
        time.sleep(run.scale_duration(60, minimum_seconds=TAKEOVER_SECONDS + (
            ABANDONED_COPY_SECONDS if run.parameters.has_standbys else 0)))
        listing = testbed.list_volumes()
        floor_seconds = run.compute_copy_floor(listing, server)
        start = run.record_event(f"{server.name} killed")
        with fail_server(testbed, server, "killed"):
            mark_index = run.add_mark()
            # Longer than the target, so that the server's return cannot meet it.
            with run.record_early_write_gates(mark_index, [server]):
                time.sleep(6 + 2 * floor_seconds)
            last_listing = run.record_write_gate(mark_index, [server])
        self.is_promoted = [name in last_listing.get_members(volume_id)
                            for volume_id, name in standby_servers.items()
                            if server.name not in last_listing.get_members(volume_id)]
        testbed.start_processes(placements)
        return Failure("killed", start, run.wait_for_redundancy(),
                       listing.find_volumes_on([server.name]), floor_seconds)

    def _get_caller_count(self, run: Run) -> int:
        return run.parameters.caller_count // 50

    def _race_recoveries(self, run: Run, placement: Process) -> None:
        """The driver takes placement's address, and grants each member a different copy."""
        run.record_event("recoveries race")
        etcd_addresses = [str(member.address) for member in run.testbed.select_processes("etcd")]
        self.races = run_driver(
            placement.namespace, "race", "--tls-directory", placement.config_path.parent,
            "--zone", "a", "--etcd", ",".join(etcd_addresses),
            "--address", placement.address, "--servers", len(run.testbed.servers),
            "--count", run.parameters.race_count,
            "--bytes-per-second", int(0.8 * run.parameters.copy_bytes_per_second))

    def _send_backlog(
        self, run: Run, placements: list[Process], reports: dict[Process, Any],
        late_victims: list[Process],
    ) -> Any:
        """Starts placement, and then kills `late_victims`.

        Half of the backlog is creates, and half repeats `reports`.
        """
        testbed = run.testbed
        report_path = testbed.cluster.directory / "reports.jsonl"
        report_path.write_text("".join(
            json.dumps({"tls_directory": str(server.config_path.parent), "report": report}) + "\n"
            for server, report in reports.items()))
        controller = testbed.select_processes("controller")[0]
        with ThreadPoolExecutor() as executor:
            backlog = executor.submit(
                run_driver, controller.namespace, "backlog",
                "--tls-directory", controller.config_path.parent,
                "--reports", report_path,
                "--count", run.parameters.backlog_request_count, "--zone", "a",
                "--addresses", ",".join(str(process.address) for process in placements))
            time.sleep(1)
            restarted_at = run.record_event("placement restarted")
            testbed.start_processes(placements)
            if late_victims:
                testbed.kill_processes(late_victims)
            peak_resident_bytes = 0
            while not backlog.done():
                peak_resident_bytes = max(peak_resident_bytes, *(
                    testbed.read_usage(process).resident_bytes for process in placements))
                time.sleep(0.02)
            return backlog.result() | {
                "restarted_at": restarted_at, "peak_resident_bytes": peak_resident_bytes}

    def _make_report(self, run: Run, server: Process, listing: Listing) -> Any:
        """Returns the NodeReport that a victim would have queued as the others failed."""
        members = run.testbed.members
        replicas = []
        for volume_id in listing.find_volumes_on([server.name]):
            (peer_name,) = listing.get_members(volume_id) - {server.name}
            volume = listing.volumes[volume_id]
            if peer_name in get_names(self.victims):
                replicas.append({
                    "volume_id": int(volume_id[-16:], 16), "epoch": volume["epoch"],
                    "tenant": volume["tenant"], "size_bytes": volume["size_bytes"],
                    "stored_bytes": run.fill_sizes[volume_id],
                    "peer_node_id": members[peer_name]["node_id"],
                    "has_waiting_writer": volume_id in run.writer_ids})
        return {
            "description": {
                "member": members[server.name], "rack": server.rack,
                "capacity_bytes": run.parameters.server_capacity,
                "bandwidth_bytes_per_second": run.parameters.server_bandwidth},
            "provisioned_bytes": run.parameters.server_capacity, "degraded_replicas": replicas}

    def evaluate(self, run: Run) -> None:
        result = run.result
        failure = self.failure
        result.add_target(
            "a server fails during the outage: write stall max, s",
            find_maximum(run.list_stalls(failure.affected_ids, failure.start, failure.end)),
            "<=", 3 + 1.25 * failure.copy_floor_seconds)
        if run.parameters.has_standbys:
            result.add_check("a server fails during the outage: promoted standbys",
                             self.is_promoted.count(True), ">=", 1)
            result.add_check("a server fails during the outage: full copies beside a standby",
                             self.is_promoted.count(False))
        result.measures["races"] = self.races
        result.add_check("races that overlapped", self.races["overlapped_count"], ">=",
                         run.parameters.race_count)
        result.add_check("races with two winners", self.races["double_winner_count"])
        result.add_check("duplicate volumes", len(self.final_names) - len(set(self.final_names)))
        result.add_check("duplicate creates that were placed",
                         self.create_backlog["placed_duplicate_count"], ">=",
                         MINIMUM_PLACED_DUPLICATE_COUNT)
        backlogs = {"create backlog": self.create_backlog, "storm backlog": self.storm_backlog}
        for name, backlog in backlogs.items():
            result.measures[name] = backlog
            result.add_check(f"{name}: duplicate creates that got different servers",
                             backlog["inconsistent_reply_count"])
            result.add_check(f"{name}: requests without an answer", backlog["unanswered_count"])
            result.add_target(f"{name}: answered or shed, s after the restart",
                              backlog["finished_at"] - backlog["restarted_at"], "<=", 5)
            result.add_target(f"{name}: placement's peak memory, MiB",
                              backlog["peak_resident_bytes"] / MIB, "<=", 512)
        restarted_at = self.storm_backlog["restarted_at"]
        samples = [(sampled_at - restarted_at, status)
                   for sampled_at, status in run.monitor.recovery if sampled_at > restarted_at]
        grant_times = [seconds for seconds, status in samples
                       if status["granted_bytes_per_second"] > 0]
        result.add_target("first grant, s after the restart", min(grant_times, default=None),
                          "<=", 3)
