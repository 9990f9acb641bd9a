"""Seeded random faults, two at a time."""

import random
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import replace

from harness import MIB, Process
from scenarios.faults.base import STORM_FRACTION, Scenario
from scenarios.faults.server_failure import FAILURE_KINDS, fail_server
from scenarios.parameters import Parameters
from scenarios.run import Run
from scenarios.testbed import Testbed

# At a time scale of 1.
RANDOM_FAULTS_SECONDS = 600
FAULT_SECONDS = (0.2, 6.0)
FATAL_KINDS = ("killed", "killed together", "disk lost")
CONTROL_PLANE_ROLES = ("controller", "placement", "etcd")
SOME_STANDBYS = "some-standbys"


class RandomFaults(Scenario):
    """Each round fails servers and, half of the time, a process of the control plane as well."""

    are_victims_unreadable = False
    variants = Scenario.variants | {
        SOME_STANDBYS: "every second volume stores too little for a standby, so that promotions "
                       "meet full copies"}

    @classmethod
    def adjust_parameters(cls, parameters: Parameters, size: str) -> Parameters:
        if parameters.variant != SOME_STANDBYS:
            return parameters
        # A whole copy still has several chunks.
        fill_size = max(parameters.fill_sizes[0], MIB if size == "small" else 0)
        return replace(
            parameters, fill_sizes=(fill_size, *parameters.fill_sizes[1:]), has_half_fills=True)

    def __init__(self, testbed: Testbed, generator: random.Random) -> None:
        super().__init__(testbed, generator)
        self.round_count = 0
        # Processes that may be paused or cut off, but not killed.
        self.spared_names: set[str] = set()

    def choose_victims(self, servers: list[Process], generator: random.Random) -> list[Process]:
        return servers

    def prepare_zone(self, testbed: Testbed) -> None:
        if testbed.parameters.variant == SOME_STANDBYS:
            testbed.update_recovery_settings(
                standby_threshold_bytes=testbed.parameters.fill_sizes[0])

    def count_standbys(self, parameters: Parameters) -> int:
        return super().count_standbys(parameters) // (2 if parameters.has_half_fills else 1)

    def inject_faults(self, run: Run) -> None:
        end = time.monotonic() + run.scale_duration(RANDOM_FAULTS_SECONDS)
        while time.monotonic() < end:
            self.run_round(run)

    def run_round(self, run: Run) -> None:
        with self._fail_servers(run) as lost_servers:
            mark_index = run.add_mark()
            with run.record_early_write_gates(mark_index, lost_servers), \
                    ExitStack() as control_plane_fault:
                if run.random.random() < 0.5:
                    control_plane_fault.enter_context(self._fail_control_plane(run))
                time.sleep(run.random.uniform(*FAULT_SECONDS))
            run.record_write_gate(mark_index, lost_servers)
        # One more lost disk before full redundancy could take a volume's last copy.
        run.wait_for_redundancy()
        self.round_count += 1

    @contextmanager
    def _fail_servers(self, run: Run) -> Iterator[list[Process]]:
        """Yields the servers whose replicas are lost meanwhile."""
        testbed = run.testbed
        kind = run.random.choice((*FAILURE_KINDS, "partitioned", "killed together"))
        count = 1 if kind in FAILURE_KINDS else round(STORM_FRACTION * len(testbed.servers))
        candidates = [server for server in testbed.servers
                      if kind not in FATAL_KINDS or server.name not in self.spared_names]
        servers = run.random.sample(candidates, run.random.randint(1, count))
        run.record_event(f"{servers[0].name if len(servers) == 1 else len(servers)} {kind}")
        if kind == "partitioned":
            testbed.firewall.set_partitioned(servers)
            yield []  # Their replicas stay live, through the clients.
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
        is_spared = process.name in self.spared_names
        kind = "paused" if is_spared else run.random.choice(("killed", "paused"))
        run.record_event(f"{process.name} {kind}")
        with fail_server(run.testbed, process, kind):
            yield

    def evaluate(self, run: Run) -> None:
        run.result.measures["round_count"] = self.round_count
        if run.parameters.variant != SOME_STANDBYS:
            run.result.add_check(
                "replaced members", sum(map(len, run.monitor.move_times.values())), ">=", 1)
            return
        for name, has_standby in (("with", True), ("without", False)):
            run.result.add_check(f"replaced members of volumes {name} a standby", sum(
                len(run.monitor.move_times[volume_id])
                for volume_id, fill_size in run.fill_sizes.items()
                if (fill_size >= run.parameters.fill_sizes[0]) == has_standby), ">=", 1)
        run.result.measures["max_standby_count"] = max(
            status["standby_count"] for _, status in run.monitor.recovery)
