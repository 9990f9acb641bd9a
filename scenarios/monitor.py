"""Samples the firewall counters, the state of zone a and resource use, in the background."""

import os
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from threading import Event
from typing import Any

from scenarios.network import Firewall
from scenarios.operator_api import ApiUnavailableError, Listing
from scenarios.resources import Usage, measure_allocated_bytes
from scenarios.testbed import Testbed

ROLES = ("server", "controller", "placement", "etcd", "api")
DATA_FILE_PATHS = {"etcd": "member/snap/db", "server": "disk"}


@dataclass(frozen=True)
class CounterSample:
    """The counters had these values at some time between `started_at` and `finished_at`."""

    started_at: float
    finished_at: float
    recovery_bytes: int
    placement_packet_count: int
    relay_bytes: int = 0  # A part of `recovery_bytes`.


@dataclass(frozen=True)
class ZoneSample:
    time: float
    degraded_count: int
    unavailable_count: int
    down_server_names: frozenset[str]
    max_server_utilization: float


@dataclass(frozen=True)
class ResourceSample:
    """The first three dictionaries have one sum for each role, the last two are by process."""

    time: float
    load_average: float
    resident_bytes: dict[str, int]
    cpu_seconds: dict[str, float]
    descriptor_counts: dict[str, int]
    max_server_resident_bytes: int
    etcd_bytes: int
    disk_bytes: int
    usages: dict[str, Usage]
    file_bytes: dict[str, int]


def sample_resources(testbed: Testbed) -> ResourceSample:
    now = time.monotonic()
    processes = {role: testbed.select_processes(role, zone=None) for role in ROLES}
    usages_by_name = {
        process.name: testbed.read_usage(process) for role in ROLES for process in processes[role]}
    usages = {role: [usages_by_name[process.name] for process in processes[role]] for role in ROLES}
    file_bytes = {process.name: measure_allocated_bytes(process.data_directory / path)
                  for role, path in DATA_FILE_PATHS.items() for process in processes[role]}
    return ResourceSample(
        now, os.getloadavg()[0],
        {role: sum(usage.resident_bytes for usage in usages[role]) for role in ROLES},
        {role: sum(usage.cpu_seconds for usage in usages[role]) for role in ROLES},
        {role: sum(usage.descriptor_count for usage in usages[role]) for role in ROLES},
        max(usage.resident_bytes for usage in usages["server"]),
        sum(file_bytes[member.name] for member in processes["etcd"]),
        sum(file_bytes[server.name] for server in processes["server"]),
        usages_by_name, file_bytes)


class Monitor:
    """Samples inside its context. An unavailable API leaves a gap in the samples."""

    def __init__(self, testbed: Testbed, initial_listing: Listing) -> None:
        self.counters: list[CounterSample] = []
        self.zone: list[ZoneSample] = []
        self.recovery: list[tuple[float, Any]] = []
        self.resources: list[ResourceSample] = []
        # For each volume of zone a, when a listing first showed each change of its members.
        self.move_times: dict[str, list[float]] = {
            volume_id: [] for volume_id in initial_listing.volumes}
        # Volume id and server name, for each copy that was seen under way or complete.
        self.copy_targets: set[tuple[str, str]] = set()
        # The most that the members on one server have stored.
        self.max_stored_bytes = 0
        self._listing = initial_listing
        self._testbed = testbed
        self._firewall = Firewall(testbed.router_namespace)
        self._is_stopping = Event()
        self._executor = ThreadPoolExecutor(max_workers=5)
        self._loops: list[Future[None]] = []

    def __enter__(self) -> "Monitor":
        is_large = len(self._listing.volumes) > 1000
        for take_sample, interval_seconds in (
            (self._sample_counters, 0.02), (self._sample_zone, 0.5), (self._sample_recovery, 0.25),
            (self._sample_members, 3 if is_large else 0.5),
            (self._sample_resources, 10 if is_large else 1),
        ):
            self._loops.append(self._executor.submit(self._repeat, take_sample, interval_seconds))
        return self

    def __exit__(self, *exception_details: object) -> None:
        self._is_stopping.set()
        self._executor.shutdown()
        for loop in self._loops:
            loop.result()

    def _repeat(self, take_sample: Callable[[], None], interval_seconds: float) -> None:
        while not self._is_stopping.is_set():
            with suppress(ApiUnavailableError):
                take_sample()
            self._is_stopping.wait(interval_seconds)

    def _sample_counters(self) -> None:
        started_at = time.monotonic()
        values = self._firewall.read_counters()
        self.counters.append(CounterSample(started_at, time.monotonic(), *values))

    def _sample_zone(self) -> None:
        reply = self._testbed.api.list_servers()
        summary, servers = reply["summary"], reply["servers"]
        self.zone.append(ZoneSample(
            time.monotonic(), summary["degraded_count"], summary["unavailable_count"],
            frozenset(server["name"] for server in servers if not server["is_up"]),
            max(server["provisioned_bytes"] / server["capacity_bytes"] for server in servers)))

    def _sample_recovery(self) -> None:
        status = self._testbed.api.get_recovery_status()
        del status["servers"]
        self.recovery.append((time.monotonic(), status))

    def _sample_members(self) -> None:
        previous, self._listing = self._listing, self._testbed.api.list_volumes()
        stored_bytes: Counter[str] = Counter()
        for volume_id, volume in self._listing.volumes.items():
            for name in self._listing.get_members(volume_id):
                stored_bytes[name] += volume["used_bytes"] or 0
        self.max_stored_bytes = max(self.max_stored_bytes, *stored_bytes.values())
        for volume_id, times in self.move_times.items():
            added = self._listing.get_members(volume_id) - previous.get_members(volume_id)
            times += [self._listing.started_at] * len(added)
            self.copy_targets.update((volume_id, name) for name in added)
        self.copy_targets.update(
            (entry["volume_id"], entry["target_server"])
            for entry in self._testbed.api.get_recovery_status(entry_limit=1000)["entries"]
            if entry["is_active"] and entry["volume_id"] in self.move_times)

    def _sample_resources(self) -> None:
        self.resources.append(sample_resources(self._testbed))
