"""During a mass loss, the zone's control plane hangs, is slow or is cut off, and callers retry."""

import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import replace
from typing import Any

from harness.api import ApiLoad
from scenarios.faults.base import Scenario, limit_bandwidth
from scenarios.parameters import Parameters
from scenarios.promises import check_api_latency, start_api_probe
from scenarios.resources import set_session_niceness
from scenarios.run import Run
from scenarios.testbed import Testbed

SICKNESS_KINDS = ("hung", "slow", "cut off")


@contextmanager
def impair_control_plane(testbed: Testbed, kind: str) -> Iterator[None]:
    processes = testbed.select_processes("controller", "placement")
    if kind == "hung":
        testbed.pause_processes(processes)
        yield
        testbed.resume_processes(processes)
    elif kind == "slow":
        with testbed.firewall.throttle_links(processes, rate="16kbit", queue="30s"):
            yield
    else:
        testbed.firewall.set_isolated(processes)
        yield
        testbed.firewall.set_isolated([])


def start_callers(testbed: Testbed, seconds: float) -> ApiLoad:
    """In the session of the other load generators, their own handshakes would be the bottleneck."""
    parameters = testbed.parameters
    callers = ApiLoad(
        testbed.cluster.config_path, "retry", "--zone", "a", "--seconds", seconds,
        "--callers", parameters.caller_count, "--threads", max(4, parameters.load_thread_count),
        new_session=parameters.control_niceness != 0)
    if parameters.control_niceness != 0:
        set_session_niceness(callers.process.pid, parameters.control_niceness)
    return callers


class SickZone(Scenario):
    has_api_probe = False

    @classmethod
    def adjust_parameters(cls, parameters: Parameters, size: str) -> Parameters:
        return replace(limit_bandwidth(parameters, size),
                       api_calls_per_second=100 if size == "small" else 1000)

    def inject_faults(self, run: Run) -> None:
        testbed = run.testbed
        run.record_event(f"{len(self.victims)} servers killed")
        testbed.kill_processes(self.victims)
        mark_index = run.add_mark()
        self.outcomes = {kind: self._run_phase(run, kind) for kind in SICKNESS_KINDS}
        run.record_write_gate(mark_index, self.victims)
        run.record_event("the killed servers return")
        testbed.start_processes(self.victims)

    def _run_phase(self, run: Run, kind: str) -> tuple[Any, Any]:
        """Returns the results of the calls to the healthy zones and to the sick one."""
        run.testbed.list_volumes()
        time.sleep(run.scale_duration(5, minimum_seconds=1))
        seconds = run.scale_duration(35, minimum_seconds=6)
        run.record_event(f"control plane {kind}")
        with (impair_control_plane(run.testbed, kind),
              start_api_probe(run.testbed, seconds) as healthy_calls,
              start_callers(run.testbed, seconds) as sick_calls):
            return healthy_calls.wait_for_result(), sick_calls.wait_for_result()

    def evaluate(self, run: Run) -> None:
        result = run.result
        for kind, (healthy, sick) in self.outcomes.items():
            check_api_latency(run, healthy, f" ({kind})")
            result.measures[f"calls to the sick zone ({kind})"] = sick
            result.add_check(f"{kind}: rejections without Retry-After",
                             sick["missing_retry_after_count"])
            result.add_target(f"{kind}: healthy zones' p99, ms", healthy["p99_ms"], "<=", 50)
            result.add_target(f"{kind}: callers that the sick zone answered",
                              sick["answered_caller_count"], ">=", sick["caller_count"])
            result.add_target(f"{kind}: p99 of the sick zone's rejections, ms",
                              sick["established"]["p99_ms"], "<=", 1000)
