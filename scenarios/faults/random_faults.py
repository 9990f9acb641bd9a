"""Seeded random faults, two at a time. A long run is the soak test."""

import random
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager

from harness import Process
from scenarios.faults.base import STORM_FRACTION, Scenario
from scenarios.faults.server_failure import FAILURE_KINDS, fail_server
from scenarios.monitor import ROLES
from scenarios.run import Run

# At a time scale of 1.
RANDOM_FAULTS_SECONDS = 600
FAULT_SECONDS = (0.2, 6.0)
CONTROL_PLANE_ROLES = ("controller", "placement", "etcd")


class RandomFaults(Scenario):
    """Each round fails servers and, half of the time, a process of the control plane as well."""

    are_victims_unreadable = False

    def choose_victims(self, servers: list[Process], generator: random.Random) -> list[Process]:
        return servers

    def inject_faults(self, run: Run) -> None:
        end = time.monotonic() + run.scale_duration(RANDOM_FAULTS_SECONDS)
        self.round_count = 0
        while time.monotonic() < end:
            with ExitStack() as faults:
                lost_servers = faults.enter_context(self._fail_servers(run))
                mark_index = run.add_mark()
                with ExitStack() as control_plane_fault:
                    if run.random.random() < 0.5:
                        control_plane_fault.enter_context(self._fail_control_plane(run))
                    time.sleep(run.random.uniform(*FAULT_SECONDS))
                run.record_write_gate(mark_index, lost_servers)
            # One more lost disk before full redundancy could take a volume's last copy.
            run.wait_for_redundancy()
            self.round_count += 1

    @contextmanager
    def _fail_servers(self, run: Run) -> Iterator[list[Process]]:
        testbed = run.testbed
        kind = run.random.choice((*FAILURE_KINDS, "partitioned", "killed together"))
        count = 1 if kind in FAILURE_KINDS else round(STORM_FRACTION * len(testbed.servers))
        servers = run.random.sample(testbed.servers, run.random.randint(1, count))
        run.record_event(f"{servers[0].name if len(servers) == 1 else len(servers)} {kind}")
        if kind == "partitioned":
            testbed.firewall.set_partitioned(servers)
            yield servers
            testbed.firewall.set_partitioned([])
        elif kind == "killed together":
            testbed.kill_processes(servers)
            yield servers
            testbed.start_processes(servers)
        else:
            with fail_server(testbed, servers[0], kind):
                yield servers

    @contextmanager
    def _fail_control_plane(self, run: Run) -> Iterator[None]:
        process = run.testbed.find_leader(run.random.choice(CONTROL_PLANE_ROLES))
        kind = run.random.choice(("killed", "paused"))
        run.record_event(f"{process.name} {kind}")
        with fail_server(run.testbed, process, kind):
            yield

    def evaluate(self, run: Run) -> None:
        """Compares peaks, because a process that is down at a sample counts as 0."""
        run.result.measures["round_count"] = self.round_count
        samples = run.monitor.resources
        count = max(len(samples) // 3, 1)
        middle, last = samples[count:2 * count] or samples, samples[-count:]
        for name in ("resident_bytes", "descriptor_counts"):
            for role in ROLES:
                earlier, later = (
                    max(getattr(sample, name)[role] for sample in part) for part in (middle, last))
                run.result.add_target(f"{role} {name}: peak of the last third over the second",
                                      later / earlier, "<=", 1.25)
