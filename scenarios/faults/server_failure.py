"""One server at a time is killed, paused, cut off, or loses its disk."""

import random
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass

from harness import Process
from scenarios.faults.base import Scenario, find_maximum
from scenarios.measures import summarize_stalls
from scenarios.run import Run
from scenarios.testbed import Testbed

FAILURE_KINDS = ("killed", "paused", "cut off", "disk lost")
DETECTION_SECONDS = 1.5


@contextmanager
def fail_server(testbed: Testbed, server: Process, kind: str) -> Iterator[None]:
    if kind == "paused":
        testbed.pause_processes([server])
        yield
        testbed.resume_processes([server])
    elif kind == "cut off":
        testbed.firewall.set_isolated([server])
        yield
        testbed.firewall.set_isolated([])
    else:
        testbed.kill_processes([server])
        if kind == "disk lost":
            testbed.erase_disk(server)
        yield
        testbed.start_processes([server])


@dataclass(frozen=True)
class Failure:
    kind: str
    start: float
    end: float
    affected_ids: set[str]
    copy_floor_seconds: float


class ServerFailure(Scenario):
    are_victims_unreadable = False

    def choose_victims(self, servers: list[Process], generator: random.Random) -> list[Process]:
        return generator.sample(servers, len(FAILURE_KINDS) + 1)

    def inject_faults(self, run: Run) -> None:
        self.failures = [self._inject_failure(run, server, kind)
                         for server, kind in zip(self.victims, FAILURE_KINDS)]
        # Copies end those failures too quickly for a strong test of P3.
        run.record_event(f"{self.victims[-1].name} cut off, no copies")
        run.testbed.update_recovery_settings(is_paused=True)
        with fail_server(run.testbed, self.victims[-1], "cut off"):
            mark_index = run.add_mark()
            time.sleep(3)
            run.record_write_gate(mark_index, self.victims[-1:])
        run.testbed.update_recovery_settings(is_paused=False)

    def _inject_failure(self, run: Run, server: Process, kind: str) -> Failure:
        listing = run.testbed.list_volumes()
        floor_seconds = run.compute_copy_floor(listing, server)
        start = run.record_event(f"{server.name} {kind}")
        with fail_server(run.testbed, server, kind):
            mark_index = run.add_mark()
            time.sleep(run.scale_duration(10, minimum_seconds=3) + 2 * floor_seconds)
            run.record_write_gate(mark_index, [server])
        # The volumes without a writer rejoin, unless the disk was lost.
        run.wait_for_redundancy()
        time.sleep(1)
        return Failure(
            kind, start, time.monotonic(), listing.find_volumes_on([server.name]), floor_seconds)

    def evaluate(self, run: Run) -> None:
        for failure in self.failures:
            writes, reads = (run.list_stalls(failure.affected_ids, failure.start, failure.end, kind)
                             for kind in ("write_stall", "read_stall"))
            run.result.measures[failure.kind] = {
                "copy_floor_seconds": failure.copy_floor_seconds,
                "write_stall": summarize_stalls(writes), "read_stall": summarize_stalls(reads)}
            run.result.add_target(f"{failure.kind}: read stall max, s", find_maximum(reads), "<=",
                                  DETECTION_SECONDS)
            run.result.add_target(f"{failure.kind}: write stall max, s", find_maximum(writes), "<=",
                                  DETECTION_SECONDS + 1.25 * failure.copy_floor_seconds)
