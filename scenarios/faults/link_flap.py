"""Links go down and come back: the replication links alone, or all links of some servers."""

import random
import time
from collections.abc import Iterable
from dataclasses import replace

from harness import KIB, Process
from scenarios.faults.base import Scenario, limit_copy_rate
from scenarios.measures import compute_counter_increase, summarize_stalls
from scenarios.parameters import LARGE_WRITE_SIZE, RELAY_SHARE, Parameters
from scenarios.run import Run
from scenarios.testbed import get_names

# The bounds of the log-uniform length of each period, at full time.
PERIOD_SECONDS = (1.0, 30.0)
# The traffic after the heal is counted until full redundancy, and for at least this long.
OBSERVATION_SECONDS = 45


def move_volumes_to_one_zone(parameters: Parameters, size: str) -> Parameters:
    if size != "stand-in":
        return parameters
    return replace(parameters, server_counts=(1000, 3, 3), volume_counts=(40_000, 3, 3),
                   fill_sizes=(256 * KIB, 64 * KIB, 64 * KIB))


class LinkFlap(Scenario):
    """Each victim has its own schedule. All are down at the start and just before the heal.

    Clients and the control plane reach every server, so the writers' pairs are relayed.
    """

    are_victims_unreadable = False
    # Of the write stall over the whole fault: p99 and maximum, in seconds.
    stall_limits = (1.5, 3.0)

    @classmethod
    def adjust_parameters(cls, parameters: Parameters, size: str) -> Parameters:
        parameters = limit_copy_rate(parameters, size)
        if parameters.copy_fraction is None:
            return parameters
        return replace(parameters, budget_fraction=parameters.budget_fraction + RELAY_SHARE)

    def inject_faults(self, run: Run) -> None:
        self.started_at = time.monotonic()
        self._cut_links(run, run.scale_duration(10, minimum_seconds=3))
        self._flap_links(run, run.scale_duration(280, minimum_seconds=8))
        self._cut_links(run, run.scale_duration(10, minimum_seconds=3))
        self._heal_links(run)

    def _set_down(self, run: Run, servers: Iterable[Process]) -> None:
        run.testbed.firewall.set_partitioned(servers)

    def _cut_links(self, run: Run, seconds: float) -> None:
        self._set_down(run, self.victims)
        run.record_event(f"links of {len(self.victims)} servers down")
        mark_index = run.add_mark()
        time.sleep(seconds)
        self._observe_cut(run, mark_index)

    def _observe_cut(self, run: Run, mark_index: int) -> None:
        self.last_listing = run.testbed.list_volumes()

    def _flap_links(self, run: Run, seconds: float) -> None:
        shortest, longest = PERIOD_SECONDS[0], run.scale_duration(PERIOD_SECONDS[1], 4)
        now = run.record_event("links flapping")
        end = now + seconds
        change_times = {server: now + run.random.uniform(0, shortest) for server in self.victims}
        down_servers = set(self.victims)
        while (now := time.monotonic()) < end:
            due_servers = [server for server, due in change_times.items() if due <= now]
            for server in due_servers:
                change_times[server] = now + shortest * (longest / shortest) ** run.random.random()
            if due_servers:
                down_servers.symmetric_difference_update(due_servers)
                self._set_down(run, down_servers)
            time.sleep(0.1)

    def _heal_links(self, run: Run) -> None:
        self.healed_at = run.record_event("links healed")
        self._set_down(run, [])
        run.result.measures["seconds_to_change_the_firewall"] = time.monotonic() - self.healed_at
        self.redundant_at = run.wait_for_redundancy()
        end = self.healed_at + run.scale_duration(OBSERVATION_SECONDS, minimum_seconds=5)
        time.sleep(max(0, end - time.monotonic()))
        self.observed_until = time.monotonic()

    def evaluate(self, run: Run) -> None:
        affected_ids = run.initial_listing.find_volumes_on(get_names(self.victims))
        self._evaluate_fault(run, affected_ids)
        self._evaluate_heal(run, affected_ids)

    def _evaluate_fault(self, run: Run, affected_ids: set[str]) -> None:
        result = run.result
        stalls = summarize_stalls(run.list_stalls(affected_ids, self.started_at))
        for name, limit in zip(("p99", "max"), self.stall_limits):
            result.add_target(f"write stall over the whole fault: {name}, s",
                              stalls[f"{name}_seconds"], "<=", limit)
        direct_bytes, relay_bytes = self._count_bytes(run, self.started_at)
        result.add_check("bytes copied or rejoined, % of the affected stored bytes",
                         100 * direct_bytes / run.sum_stored_bytes(affected_ids), "<=", 1)
        relayed_count = sum(volume["is_relayed"] for volume in self.last_listing.volumes.values())
        result.add_check("volumes relayed before the heal", relayed_count, ">=", 1)
        result.measures["fault"] = {
            "write_stall": stalls, "direct_recovery_bytes": direct_bytes,
            "relay_bytes": relay_bytes, "relayed_volume_count": relayed_count,
            "longest_stalls": [
                {"id": volume_id, "start_seconds": start - run.started_at, "seconds": seconds}
                for seconds, start, volume_id in sorted(
                    ((end - start, start, volume_id) for volume_id in affected_ids & run.writer_ids
                     for start, end in run.volume_reports[volume_id]["write_stall"]["intervals"]),
                    reverse=True)[:30]]}

    def _count_bytes(self, run: Run, start: float) -> tuple[int, int]:
        """Returns the recovery bytes between servers, and those between servers and clients."""
        total_bytes, relay_bytes = (
            compute_counter_increase(run.monitor.counters, start, self.observed_until, name)
            for name in ("recovery_bytes", "relay_bytes"))
        if not run.parameters.has_standbys:
            return total_bytes - relay_bytes, relay_bytes
        # The firewall cannot tell the standbys' streams and deltas from other copies.
        copied_bytes = run.sum_stored_bytes(
            volume_id for volume_id, times in run.monitor.move_times.items() for moved_at in times
            if start <= moved_at <= self.observed_until)
        # The catch-up of these goes through the relay.
        lost_bytes = run.parameters.large_mark_write_count * LARGE_WRITE_SIZE
        return copied_bytes + max(0, self._count_rejoin_bytes(run, start) - lost_bytes), relay_bytes

    def _count_rejoin_bytes(self, run: Run, start: float) -> int:
        """As the servers report them, whether direct or relayed."""
        totals = [status["rejoin_bytes_total"] for sampled_at, status in run.monitor.recovery
                  if start <= sampled_at <= self.observed_until]
        return int(totals[-1] - totals[0])

    def _evaluate_heal(self, run: Run, affected_ids: set[str]) -> None:
        result = run.result
        # Volumes that had already moved, or were between writes, would only dilute the quantiles.
        stalls = summarize_stalls(
            [stall for stall in run.list_stalls(affected_ids, self.healed_at) if stall > 0])
        result.add_target(
            "write stall after the heal: p99, s", stalls["p99_seconds"] or 0, "<=", 1)
        result.add_target(
            "write stall after the heal: max, s", stalls["max_seconds"] or 0, "<=", 3)
        sent_bytes, _ = self._count_bytes(run, self.healed_at)
        stored_bytes = run.sum_stored_bytes(affected_ids)
        result.add_target("recovery traffic after the heal, % of the affected stored bytes",
                          100 * sent_bytes / stored_bytes, "<=", 1)
        result.add_target("most copies of one volume",
                          max(map(len, run.monitor.move_times.values())), "<=", 2)
        stuck_ids = self.last_listing.find_volumes_on(get_names(self.victims))
        result.measures["heal"] = {
            "write_stall": stalls,
            "seconds_to_full_redundancy": self.redundant_at - self.healed_at,
            "recovery_bytes": sent_bytes,
            "affected_stored_bytes": stored_bytes,
            "affected_volume_count": len(affected_ids),
            "affected_writer_count": len(affected_ids & run.writer_ids),
            "copy_count": sum(map(len, run.monitor.move_times.values())),
            "writer_count_still_on_bad_links": len(stuck_ids & run.writer_ids),
        }


class LinkCut(LinkFlap):
    """The variant with all volumes in zone a, which all lose their peer at the same instant."""

    stall_limits = (3.0, 5.0)

    @classmethod
    def adjust_parameters(cls, parameters: Parameters, size: str) -> Parameters:
        parameters = replace(move_volumes_to_one_zone(parameters, size), large_mark_write_count=16)
        return super().adjust_parameters(parameters, size)

    def choose_victims(self, servers: list[Process], generator: random.Random) -> list[Process]:
        return servers

    def inject_faults(self, run: Run) -> None:
        self.started_at = time.monotonic()
        if run.parameters.writes_at_mark:
            self._lose_writes_in_flight(run)
        self._cut_links(run, run.scale_duration(60, minimum_seconds=6))
        self._heal_links(run)

    def _lose_writes_in_flight(self, run: Run) -> None:
        """With few volumes, chance would decide whether the cut leaves any write to catch up.

        The primary logs a large write once the mirror has confirmed its role, which takes only
        small packets. A forwarded write that the mirror never receives is logged nowhere.
        """
        run.testbed.firewall.set_size_limited(self.victims)
        run.add_mark()
        time.sleep(0.2)
        self._set_down(run, self.victims)
        run.testbed.firewall.set_size_limited([])

    def evaluate(self, run: Run) -> None:
        super().evaluate(run)
        if run.parameters.writes_at_mark:
            run.result.add_check(
                "coverage of P1: bytes caught up", self._count_rejoin_bytes(run, self.started_at),
                ">=", LARGE_WRITE_SIZE)
        run.result.add_check("copies", sum(map(len, run.monitor.move_times.values())))


class IsolationFlap(LinkFlap):
    """The variant in which a victim reaches nothing, so that only a copy or a rejoin helps."""

    are_victims_unreadable = True

    @classmethod
    def adjust_parameters(cls, parameters: Parameters, size: str) -> Parameters:
        return limit_copy_rate(move_volumes_to_one_zone(parameters, size), size)

    def _set_down(self, run: Run, servers: Iterable[Process]) -> None:
        run.testbed.firewall.set_isolated(servers)

    def _observe_cut(self, run: Run, mark_index: int) -> None:
        self.last_listing = run.record_write_gate(mark_index, self.victims)

    def _evaluate_fault(self, run: Run, affected_ids: set[str]) -> None:
        monitor = run.monitor
        unavailable_ids = run.initial_listing.find_volumes_on(get_names(self.victims), 2)
        move_counts = {volume_id: sum(moved_at < self.healed_at for moved_at in times)
                       for volume_id, times in monitor.move_times.items()}
        move_count = sum(move_counts.values())
        writer_move_count = sum(move_counts[volume_id] for volume_id in run.writer_ids)
        run.result.add_target("copies of volumes with a writer, % of those before the heal",
                              100 * writer_move_count / move_count if move_count else None,
                              ">=", 90)
        copied_bytes = (monitor.recovery[-1][1]["copied_bytes_total"]
                        - monitor.recovery[0][1]["copied_bytes_total"])
        # What one whole copy to each target would take. The margin is for windows in flight.
        distinct_bytes = run.sum_stored_bytes(volume_id for volume_id, _ in monitor.copy_targets)
        if not run.parameters.has_standbys:  # Their streams count as copied bytes.
            run.result.add_target(
                "bytes copied, % of one copy of each volume to each of its targets",
                100 * copied_bytes / max(distinct_bytes, 1), "<=", 110)
        run.result.measures["fault"] = {
            "write_stall": summarize_stalls(
                run.list_stalls(affected_ids - unavailable_ids, self.started_at)),
            "copied_bytes": copied_bytes, "copy_count": move_count}
