"""90 minutes of random faults, in which no resource may keep growing."""

import logging
import random
import time
from dataclasses import replace
from itertools import chain, groupby

from harness import MIB
from scenarios.faults.random_faults import RANDOM_FAULTS_SECONDS, RandomFaults
from scenarios.measures import compute_history_bytes, compute_hourly_growth, parse_event_times
from scenarios.monitor import ROLES, ResourceSample
from scenarios.parameters import Parameters
from scenarios.run import Run
from scenarios.testbed import Testbed, get_names

SOAK_SECONDS = 90 * 60
# etcd keeps up to 10 minutes of revisions.
WARM_UP_SECONDS = 20 * 60
# The record of a deleted volume stays for kTombstoneRetention, which is an hour.
TOMBSTONE_WARM_UP_SECONDS = 62 * 60
LABELS_WITH_TOMBSTONES = ("controller", "placement", "etcd")
# Dropping tombstones adds revisions, which take space until etcd has compacted them.
ETCD_FILE_WARM_UP_SECONDS = TOMBSTONE_WARM_UP_SECONDS + 10 * 60
PRIVATE_MEMORY = "Private memory, MiB"
DATA_FILES = "Data files, MiB"
MAX_HOURLY_GROWTH_PERCENT = 25
ROUNDS_PER_LOG_LINE = 20


def get_warm_up_seconds(resource: str, label: str) -> float:
    if (resource, label) == (DATA_FILES, "etcd"):
        return ETCD_FILE_WARM_UP_SECONDS
    return TOMBSTONE_WARM_UP_SECONDS if label in LABELS_WITH_TOMBSTONES else WARM_UP_SECONDS


class Soak(RandomFaults):
    """A restart would hide a leak, so some processes of each role are never killed."""

    @classmethod
    def adjust_parameters(cls, parameters: Parameters, size: str) -> Parameters:
        return replace(super().adjust_parameters(parameters, size),
                       time_scale=SOAK_SECONDS / RANDOM_FAULTS_SECONDS)

    def __init__(self, testbed: Testbed, generator: random.Random) -> None:
        super().__init__(testbed, generator)
        # By label. Zone a has the faults, and the others have volumes created and deleted.
        self.groups: dict[str, list[str]] = {}
        for role in ROLES:
            processes = testbed.select_processes(role, zone=None)
            faulty_names = get_names(testbed.select_processes(role))
            self.groups[f"{role} with faults"] = faulty_names[::2]
            self.groups[role] = [name for name in get_names(processes) if name not in faulty_names]
        self.groups = {label: names for label, names in self.groups.items() if names}
        self.spared_names = {name for names in self.groups.values() for name in names}

    def run_round(self, run: Run) -> None:
        super().run_round(run)
        if self.round_count % ROUNDS_PER_LOG_LINE == 0:
            sums = self._summarize_sample(run.monitor.resources[-1])
            for resource, items in groupby(sorted(sums.items()), lambda item: item[0][0]):
                logging.info("%s: %s", resource, ", ".join(
                    f"{label} {value:.4g}" for (_, label), value in items))

    def _summarize_sample(self, sample: ResourceSample) -> dict[tuple[str, str], float]:
        """Returns the sums by resource and group."""
        sums: dict[tuple[str, str], float] = {}
        for label, names in self.groups.items():
            usages = [sample.usages[name] for name in names]
            sums[PRIVATE_MEMORY, label] = sum(one.private_bytes for one in usages) / MIB
            sums["Open descriptors", label] = sum(one.descriptor_count for one in usages)
            if file_bytes := sum(sample.file_bytes.get(name, 0) for name in names):
                sums[DATA_FILES, label] = file_bytes / MIB
        return sums

    def _subtract_event_history(
        self, run: Run, summaries: list[tuple[float, dict[tuple[str, str], float]]]
    ) -> None:
        """The history is bounded, but would take 16 hours to fill."""
        label = "controller with faults"
        times_by_name = {process.name: parse_event_times(process.log_path.read_text())
                         for process in run.testbed.select_processes("controller")}
        zone_times = sorted(chain(*times_by_name.values()))
        started_at = time.time() - time.monotonic() + run.started_at
        for seconds, summary in summaries:
            for name in self.groups[label]:
                summary[PRIVATE_MEMORY, label] -= compute_history_bytes(
                    zone_times, times_by_name[name], started_at + seconds) / MIB

    def evaluate(self, run: Run) -> None:
        super().evaluate(run)
        summaries = [(sample.time - run.started_at, self._summarize_sample(sample))
                     for sample in run.monitor.resources]
        self._subtract_event_history(run, summaries)
        for resource, label in sorted(summaries[0][1]):
            points = [(seconds, summary[resource, label]) for seconds, summary in summaries]
            run.result.timelines.setdefault(f"{resource} (never restarted)", {})[label] = points
            # A short trial is judged by its end, and fails while etcd still grows.
            start = min(0.8 * points[-1][0], get_warm_up_seconds(resource, label))
            run.result.add_check(
                f"{resource}: {label}: growth, % per hour",
                compute_hourly_growth([point for point in points if point[0] >= start]),
                "<=", MAX_HOURLY_GROWTH_PERCENT)
