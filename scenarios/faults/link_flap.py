"""Replication links go down and come back, while clients and the control plane stay connected."""

import random
import time
from dataclasses import replace

from harness import KIB, Process
from scenarios.faults.base import Scenario, limit_copy_rate
from scenarios.measures import compute_counter_increase, summarize_stalls
from scenarios.parameters import Parameters
from scenarios.run import Run
from scenarios.testbed import get_names

# The bounds of the log-uniform length of each period, at full time.
PERIOD_SECONDS = (1.0, 30.0)
# The traffic after the heal is counted until full redundancy, and for at least this long.
OBSERVATION_SECONDS = 45


class LinkFlap(Scenario):
    """Each victim has its own schedule. All are down at the start and just before the heal."""

    are_victims_unreadable = False

    @classmethod
    def adjust_parameters(cls, parameters: Parameters, size: str) -> Parameters:
        return limit_copy_rate(parameters, size)

    def inject_faults(self, run: Run) -> None:
        self._cut_links(run, run.scale_duration(10, minimum_seconds=3))
        self._flap_links(run, run.scale_duration(280, minimum_seconds=8))
        self._cut_links(run, run.scale_duration(10, minimum_seconds=3))
        self._heal_links(run)

    def _cut_links(self, run: Run, seconds: float) -> None:
        run.testbed.firewall.set_partitioned(self.victims)
        run.record_event(f"links of {len(self.victims)} servers down")
        mark_index = run.add_mark()
        time.sleep(seconds)
        self.last_listing = run.record_write_gate(mark_index, self.victims)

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
                run.testbed.firewall.set_partitioned(down_servers)
            time.sleep(0.1)

    def _heal_links(self, run: Run) -> None:
        self.healed_at = run.record_event("links healed")
        run.testbed.firewall.set_partitioned([])
        run.result.measures["seconds_to_change_the_firewall"] = time.monotonic() - self.healed_at
        self.redundant_at = run.wait_for_redundancy()
        end = self.healed_at + run.scale_duration(OBSERVATION_SECONDS, minimum_seconds=5)
        time.sleep(max(0, end - time.monotonic()))
        self.observed_until = time.monotonic()

    def evaluate(self, run: Run) -> None:
        result = run.result
        affected_ids = run.initial_listing.find_volumes_on(get_names(self.victims))
        # Volumes that had already moved, or were between writes, would only dilute the quantiles.
        stalls = summarize_stalls(
            [stall for stall in run.list_stalls(affected_ids, self.healed_at) if stall > 0])
        result.add_target(
            "write stall after the heal: p99, s", stalls["p99_seconds"] or 0, "<=", 1)
        result.add_target(
            "write stall after the heal: max, s", stalls["max_seconds"] or 0, "<=", 3)
        sent_bytes = compute_counter_increase(
            run.monitor.counters, self.healed_at, self.observed_until)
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

    @classmethod
    def adjust_parameters(cls, parameters: Parameters, size: str) -> Parameters:
        if size == "stand-in":
            parameters = replace(
                parameters, server_counts=(1000, 3, 3), volume_counts=(40_000, 3, 3),
                fill_sizes=(256 * KIB, 64 * KIB, 64 * KIB))
        return limit_copy_rate(parameters, size)

    def choose_victims(self, servers: list[Process], generator: random.Random) -> list[Process]:
        return servers

    def inject_faults(self, run: Run) -> None:
        self._cut_links(run, run.scale_duration(60, minimum_seconds=6))
        self._heal_links(run)
