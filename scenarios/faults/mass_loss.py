"""30% of a zone's servers stay away until its spare space is used up. Then space appears."""

import time
from contextlib import suppress
from dataclasses import replace
from itertools import pairwise

from harness import KIB, MIB
from scenarios.faults.base import STORM_FRACTION, Scenario, limit_bandwidth
from scenarios.measures import compute_counter_increase, compute_quantile
from scenarios.parameters import MEGABYTE, Parameters
from scenarios.run import RECOVERY_TIMEOUT_SECONDS, Run
from scenarios.testbed import get_names, wait_for_api

# kGrantTerm in src/protocol/timing.h, and a margin.
GRANT_EXPIRY_SECONDS = 2
# Policy::correlated_hold_down in src/placement/policy.h.
HOLD_DOWN_SECONDS = 60


class MassLoss(Scenario):
    @classmethod
    def adjust_parameters(cls, parameters: Parameters, size: str) -> Parameters:
        parameters = replace(
            limit_bandwidth(parameters, size), writer_fraction=0.5,
            added_server_count=round(STORM_FRACTION * parameters.server_counts[0]))
        if parameters.has_standbys:
            # More writers would take all free space, and no idle volume would meet their reserve.
            parameters = replace(parameters, writer_fraction=0.2)
        if size != "stand-in":
            return parameters
        # The memory goes to the volumes that are copied first. At a lower bandwidth, the one block
        # that each server may send for rejoin would take a noticeable part of the budget.
        if not parameters.has_standbys:
            parameters = replace(parameters, server_bandwidth=2 * MEGABYTE)
        return replace(
            parameters, affected_fill_size=2 * MIB, fill_sizes=(256 * KIB, 64 * KIB, 64 * KIB))

    def inject_faults(self, run: Run) -> None:
        testbed = run.testbed
        self.standby_ids = self._find_volumes_with_surviving_standby(run)
        run.record_event(f"{len(self.victims)} servers killed")
        testbed.kill_processes(self.victims)
        mark_index = run.add_mark()
        time.sleep(run.scale_duration(6))
        self._replace_leader(run)

        self._wait_for_promotions(run)
        self._wait_for_no_copy(run, "no copy has space")
        self.exhausted_at = run.record_event("no copy has space")
        time.sleep(run.scale_duration(30, minimum_seconds=4))
        run.record_write_gate(mark_index, self.victims)

        self.added_at = run.record_event(f"{len(testbed.added_servers)} servers added")
        testbed.add_servers()
        wait_for_api(lambda: testbed.api.get_recovery_status()["waiting_writer_count"] == 0,
                     "no writer waits", RECOVERY_TIMEOUT_SECONDS)
        self.drained_at = run.record_event("no writer waits")
        # At the small size, the other volumes would wait out their hold-down of 60 s.
        if run.parameters.time_scale >= 1:
            self._wait_for_no_copy(run, "the queue is empty")
        run.record_write_gate(mark_index, self.victims)
        self.returned_at = run.record_event("the killed servers return")
        testbed.start_processes(self.victims)

    def _find_volumes_with_surviving_standby(self, run: Run) -> set[str]:
        """Of those that lose one member."""
        names = get_names(self.victims)
        listing = run.testbed.list_volumes()
        standby_servers = run.testbed.find_standby_servers(
            listing.find_volumes_on(names) - listing.find_volumes_on(names, member_count=2))
        return {volume_id for volume_id, name in standby_servers.items() if name not in names}

    def _wait_for_promotions(self, run: Run) -> None:
        """The idle volumes take their standbys at the end of their hold-down, without space."""
        def has_recovered() -> bool:
            self.waiting_ids = self.standby_ids & run.testbed.api.list_volumes().find_volumes_on(
                get_names(self.victims))
            return not self.waiting_ids

        with suppress(TimeoutError):
            wait_for_api(has_recovered, "the standbys are members", 2 * HOLD_DOWN_SECONDS)

    def _replace_leader(self, run: Run) -> None:
        """The old leader wakes up unaware of its successor, and P4 must hold throughout.

        It is paused before the budget can have let it fill the spare space, so the standby has
        copies to grant, however fast the machine is.
        """
        testbed = run.testbed
        leader = testbed.find_leader("placement")
        self._wait_for_grant(run, "the leader grants copies")
        self.paused_at = run.record_event("placement leader paused")
        testbed.pause_processes([leader])
        self._wait_for_grant(run, "the standby grants copies")
        run.record_event("placement leader resumed")
        testbed.resume_processes([leader])

    def _wait_for_grant(self, run: Run, description: str) -> None:
        """A poll can miss short copies, but not the lack of space that they leave."""
        def has_granted() -> bool:
            status = run.testbed.api.get_recovery_status()
            return (status["active_count"] + status["current_standby_count"] > 0
                    or "no_space" in status["queued_count_by_reason"])

        wait_for_api(has_granted, description)

    def _wait_for_no_copy(self, run: Run, description: str) -> None:
        def is_idle() -> bool:
            status = run.testbed.api.get_recovery_status()
            return (status["degraded_count"] == 0 or status["active_count"] == 0
                    and "budget" not in status["queued_count_by_reason"])

        wait_for_api(is_idle, description, RECOVERY_TIMEOUT_SECONDS)

    def evaluate(self, run: Run) -> None:
        # Without these, P4 would not have been tested across the change of leader.
        run.result.add_check(
            "bytes copied after the paused leader's grants expired",
            compute_counter_increase(
                run.monitor.counters, self.paused_at + GRANT_EXPIRY_SECONDS, self.added_at),
            ">=", min(run.fill_sizes.values()))
        if run.parameters.has_standbys:
            run.result.add_check("volumes whose standby survived", len(self.standby_ids), ">=", 1)
            run.result.add_check("those of them that kept one copy", len(self.waiting_ids))
        else:
            self._evaluate_utilization(run)
            self._evaluate_order(run)
        middle = (self.exhausted_at + self.added_at) / 2
        first_count, second_count = (
            compute_counter_increase(run.monitor.counters, start, end, "placement_packet_count")
            for start, end in ((self.exhausted_at, middle), (middle, self.added_at)))
        run.result.add_target("packets to placement without space: second half over first half",
                              second_count / first_count, "<=", 1.1)
        run.result.measures["seconds_from_new_space_to_no_waiting_writer"] = (
            self.drained_at - self.added_at)

    def _evaluate_utilization(self, run: Run) -> None:
        """Admissible work waits while the volumes that wait for the budget could use 1 s of it.

        A few volumes always have that reason for a moment, until placement next examines them.
        """
        parameters = run.parameters
        minimum_count = parameters.budget_bytes_per_second / max(run.fill_sizes.values())
        intervals = [
            (start, end) for (start, first), (end, second) in pairwise(run.monitor.recovery)
            if end - start < 1 and end < self.returned_at
            and all(status["queued_count_by_reason"].get("budget", 0) >= minimum_count
                    for status in (first, second))]
        seconds = sum(end - start for start, end in intervals)
        sent_bytes = sum(
            compute_counter_increase(run.monitor.counters, start, end) for start, end in intervals)
        run.result.measures["seconds_with_admissible_work_waiting"] = seconds
        allowed_bytes = seconds * parameters.budget_bytes_per_second
        run.result.add_target("budget used while admissible work waits, %",
                              100 * sent_bytes / allowed_bytes if intervals else None, ">=", 90)

    def _evaluate_order(self, run: Run) -> None:
        move_times = {volume_id: run.monitor.move_times[volume_id][0]
                      for volume_id in run.initial_listing.find_volumes_on(get_names(self.victims))
                      if run.monitor.move_times[volume_id]}
        # A writer that seldom writes joins the queue late, hence the median.
        median = compute_quantile(
            (moved_at for volume_id, moved_at in move_times.items()
             if volume_id in run.writer_ids and moved_at > self.added_at), 0.5)
        run.result.add_target(
            "idle volumes copied before the median writer that had waited for space",
            median and sum(moved_at < median for volume_id, moved_at in move_times.items()
                           if volume_id not in run.writer_ids), "<=", 0)
