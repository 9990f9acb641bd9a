"""Mass losses follow each other before the zone has rebuilt its standbys or given back space."""

import random
import time
from contextlib import suppress

from harness import Process
from scenarios.faults.base import STORM_FRACTION, Scenario, find_maximum
from scenarios.run import RECOVERY_TIMEOUT_SECONDS, Run
from scenarios.testbed import MIN_CURRENT_SHARE, get_names, wait_for_api


class RepeatedLoss(Scenario):
    """Two groups of servers fail in turn, so each loses members that it has just received."""

    def choose_victims(self, servers: list[Process], generator: random.Random) -> list[Process]:
        count = round(STORM_FRACTION * len(servers))
        victims = generator.sample(servers, 2 * count)
        self.groups = [victims[:count], victims[count:], victims[:count]]
        return victims

    def inject_faults(self, run: Run) -> None:
        self.losses = [self._lose_servers(run, servers) for servers in self.groups]
        self.returned_at = time.monotonic()
        self.settled_at = None
        if not run.parameters.has_standbys:
            return
        expected_count = MIN_CURRENT_SHARE * run.result.measures["standby_count"]
        with suppress(TimeoutError):
            wait_for_api(
                lambda: run.testbed.api.get_recovery_status()["current_standby_count"]
                >= expected_count, "the standbys are current", RECOVERY_TIMEOUT_SECONDS)
            self.settled_at = run.record_event("the standbys are current")

    def _lose_servers(self, run: Run, servers: list[Process]) -> tuple[float, float, set[str]]:
        """Returns the start and the end of the loss, and the volumes that lost one member."""
        testbed, names = run.testbed, get_names(servers)
        listing = testbed.list_volumes()
        started_at = run.record_event(f"{len(servers)} servers killed")
        testbed.kill_processes(servers)
        mark_index = run.add_mark()
        with run.record_early_write_gates(mark_index, servers):
            time.sleep(run.scale_duration(60, minimum_seconds=6))
        run.record_write_gate(mark_index, servers)
        run.record_event("the killed servers return")
        testbed.start_processes(servers)
        # A loss before that would only be a longer outage of the same volumes.
        return (started_at, run.wait_for_redundancy(),
                listing.find_volumes_on(names) - listing.find_volumes_on(names, member_count=2))

    def evaluate(self, run: Run) -> None:
        for number, (start, end, volume_ids) in enumerate(self.losses, 1):
            run.result.add_target(f"loss {number}: write stall max, s",
                                  find_maximum(run.list_stalls(volume_ids, start, end)), "<=", 5)
        if run.parameters.has_standbys:
            name = "the standbys are current again, s after the last loss"
            seconds = self.settled_at and self.settled_at - self.returned_at
            run.result.add_check(name, seconds, "<=", RECOVERY_TIMEOUT_SECONDS)
            run.result.add_target(name, seconds, "<=", 60)
