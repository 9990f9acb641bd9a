"""The control plane of a zone, or the whole zone, goes away at once."""

import random
import time
from dataclasses import replace

from harness import Process
from scenarios.faults.base import Scenario, find_maximum
from scenarios.measures import compute_counter_increase, compute_quantile, summarize_stalls
from scenarios.parameters import Parameters
from scenarios.run import Run
from scenarios.testbed import CONTROL_PLANE_ROLES, get_names

WITNESS_TIMEOUT_SECONDS = 10


class ControlPlaneOutage(Scenario):
    has_api_probe = False

    def choose_victims(self, servers: list[Process], generator: random.Random) -> list[Process]:
        return generator.sample(servers, 1)

    def inject_faults(self, run: Run) -> None:
        testbed = run.testbed
        processes = (testbed.select_processes(*CONTROL_PLANE_ROLES)
                     + testbed.select_processes("api", zone=None))
        self.started_at = run.record_event("control plane and API killed")
        testbed.kill_processes(processes)
        time.sleep(run.scale_duration(25, minimum_seconds=3))
        run.record_event(f"{self.victims[0].name} killed")
        testbed.kill_processes(self.victims)
        mark_index = run.add_mark()
        time.sleep(run.scale_duration(5, minimum_seconds=2))
        # Without a controller, no volume has changed its members.
        self.affected_ids = run.initial_listing.find_volumes_on([self.victims[0].name])
        self.restarted_at = run.record_event(f"{self.victims[0].name} restarted")
        testbed.start_processes(self.victims)
        time.sleep(run.scale_duration(60, minimum_seconds=8))
        self.ended_at = run.record_event("control plane and API restarted")
        # The restarted server's disk may be an old one, which only a controller can tell.
        run.add_write_gate(mark_index, self.ended_at, self.affected_ids)
        testbed.start_processes(processes)
        time.sleep(self.ended_at - self.restarted_at)

    def evaluate(self, run: Run) -> None:
        result = run.result
        stalls = run.list_stalls(self.affected_ids, self.ended_at)
        healthy_ids = run.writer_ids - self.affected_ids
        other_stalls = [
            stall for kind in ("write_stall", "read_stall")
            for stall in run.list_stalls(healthy_ids, self.started_at, self.ended_at, kind)]
        # Waiting for the control plane would take at least this long.
        limit_seconds = 0.9 * (self.ended_at - self.restarted_at)
        result.add_check("the restarted server's volumes: write stall after the outage, max, s",
                         find_maximum(stalls), "<=", limit_seconds)
        result.add_check("healthy pairs: stall max, s", find_maximum(other_stalls), "<=",
                         limit_seconds)
        result.measures["write_stall_after_the_outage"] = summarize_stalls(stalls)


class PowerBlip(Scenario):
    """SIGKILL drops no unsynced data, so only the simulator's disks test the flushes."""

    are_victims_unreadable = False

    def choose_victims(self, servers: list[Process], generator: random.Random) -> list[Process]:
        return servers

    def inject_faults(self, run: Run) -> None:
        processes = run.testbed.select_processes("server", *CONTROL_PLANE_ROLES)
        run.record_event("power lost")
        run.testbed.kill_processes(processes)
        mark_index = run.add_mark()
        time.sleep(run.scale_duration(10, minimum_seconds=2))
        self.restored_at = run.record_event("power restored")
        run.add_write_gate(mark_index, self.restored_at, run.writer_ids)
        run.testbed.start_processes(processes)
        self.redundant_at = run.wait_for_redundancy()
        time.sleep(run.scale_duration(15, minimum_seconds=6))
        self.final_listing = run.testbed.list_volumes()

    def evaluate(self, run: Run) -> None:
        stalls = run.list_stalls(run.writer_ids, self.restored_at)
        run.result.add_target(
            "write stall after power returned: max, s", find_maximum(stalls), "<=", 10)
        run.result.add_target("volumes copied", sum(
            self.final_listing.get_members(volume_id) != run.initial_listing.get_members(volume_id)
            for volume_id in run.fill_sizes), "<=", 0)
        run.result.measures["after_power_returned"] = {
            "write_stall": summarize_stalls(stalls),
            "seconds_to_full_redundancy": self.redundant_at - self.restored_at,
            "recovery_bytes": compute_counter_increase(
                run.monitor.counters, self.restored_at, self.final_listing.started_at)}


class PowerBlipWithLosses(Scenario):
    """The compute hosts lose power too, and 1% of the servers stay dead."""

    is_whole_zone_affected = True

    @classmethod
    def adjust_parameters(cls, parameters: Parameters, size: str) -> Parameters:
        if size == "small":
            fill_sizes = (parameters.volume_size // 2, *parameters.fill_sizes[1:])
            parameters = replace(parameters, fill_sizes=fill_sizes)
        return replace(parameters, restarts_at_mark=True)

    def choose_victims(self, servers: list[Process], generator: random.Random) -> list[Process]:
        return generator.sample(servers, max(1, round(len(servers) / 100)))

    def inject_faults(self, run: Run) -> None:
        testbed = run.testbed
        testbed.api.call("PUT", "/v1/zones/a/recovery/witness-timeout",
                         {"witness_timeout_seconds": WITNESS_TIMEOUT_SECONDS})
        dead_names = get_names(self.victims)
        processes = testbed.select_processes("server", *CONTROL_PLANE_ROLES)
        run.record_event("power lost")
        # A controller that saw a server exit would make its peers witnesses.
        testbed.pause_processes(processes)
        testbed.kill_processes(processes)
        mark_index = run.add_mark()
        time.sleep(run.scale_duration(10, minimum_seconds=2))
        self.restored_at = run.record_event(f"power restored, except to {', '.join(dead_names)}")
        run.add_write_gate(mark_index, self.restored_at, run.writer_ids)
        testbed.start_processes(
            [process for process in processes if process.name not in dead_names])
        time.sleep(3 * WITNESS_TIMEOUT_SECONDS)
        listing = run.record_write_gate(mark_index, self.victims)
        self.lost_ids = listing.find_volumes_on(dead_names, member_count=2)
        self.unavailable_ids = {volume_id for volume_id, volume in listing.volumes.items()
                                if volume["health"] == "unavailable"}
        run.record_event("the dead servers return")
        testbed.start_processes(self.victims)

    def evaluate(self, run: Run) -> None:
        run.result.add_check("volumes with a live server that need an operator",
                             len(self.unavailable_ids - self.lost_ids))
        stalls = run.list_stalls(run.writer_ids - self.lost_ids, self.restored_at)
        run.result.add_target(
            "write stall after power returned: p99, s", compute_quantile(stalls, 0.99), "<=", 20)
        awaiting_ids = run.initial_listing.find_volumes_on(get_names(self.victims)) - self.lost_ids
        run.result.measures["after_power_returned"] = {
            "write_stall": summarize_stalls(stalls),
            "write_stall_of_the_dead_servers_volumes": summarize_stalls(
                run.list_stalls(awaiting_ids, self.restored_at)),
            "lost_volume_count": len(self.lost_ids)}
