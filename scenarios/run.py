"""One run of a scenario: what its faults act on, and what its evaluation reads."""

import logging
import math
import random
import threading
import time
from collections.abc import Collection, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from typing import Any

from harness import Process, TenantLoad
from scenarios.measures import compute_longest_stall
from scenarios.monitor import Monitor
from scenarios.operator_api import ApiUnavailableError, Listing
from scenarios.parameters import Parameters
from scenarios.result import Result
from scenarios.testbed import Testbed, get_names, wait_for_api

RECOVERY_TIMEOUT_SECONDS = 240
EARLY_GATE_SECONDS = 2


def compute_copy_floor(
    parameters: Parameters, listing: Listing, lost_server: Process, written_sizes: dict[str, int]
) -> float:
    """Returns the seconds that copying the server's written volumes takes at the least."""
    bytes_by_source: dict[frozenset[str], int] = {}
    for volume_id in listing.find_volumes_on([lost_server.name]) & written_sizes.keys():
        members = listing.get_members(volume_id)
        bytes_by_source[members] = bytes_by_source.get(members, 0) + written_sizes[volume_id]
    source_bytes = bytes_by_source.values()
    return max(sum(source_bytes) / parameters.copy_bytes_per_second,
               max(source_bytes, default=0) / parameters.server_bandwidth)


@dataclass(frozen=True)
class WriteGate:
    """From the load's mark `mark_index` until `until`, these volumes had one live copy at most."""

    mark_index: int
    until: float
    volume_ids: set[str]


@dataclass
class Run:
    testbed: Testbed
    result: Result
    random: random.Random
    initial_listing: Listing
    # Of zone a, by volume id.
    fill_sizes: dict[str, int]
    writer_ids: set[str]
    load: TenantLoad
    monitor: Monitor
    started_at: float = field(default_factory=time.monotonic)
    write_gates: list[WriteGate] = field(default_factory=list)
    mark_count: int = 0
    # The load generator's report on each volume. Empty until the load has stopped.
    volume_reports: dict[str, Any] = field(default_factory=dict)

    @property
    def parameters(self) -> Parameters:
        return self.testbed.parameters

    def record_event(self, description: str) -> float:
        """Returns the current time."""
        now = time.monotonic()
        logging.info("%s", description)
        self.result.events.append((round(now - self.started_at, 3), description))
        return now

    def scale_duration(self, seconds: float, minimum_seconds: float = 0) -> float:
        return max(seconds * self.parameters.time_scale, minimum_seconds)

    def add_mark(self) -> int:
        """Call once a fault is in force. Returns the argument for `record_write_gate`."""
        self.load.add_mark()
        self.mark_count += 1
        return self.mark_count - 1

    def record_write_gate(self, mark_index: int, lost_servers: Iterable[Process]) -> Listing:
        """Call while `lost_servers`, lost since before the mark, are still lost.

        A volume that still has a member on one of them has had it all the time, so P3 forbids
        any acknowledgement since the mark.
        """
        listing = self.testbed.list_volumes()
        self.add_write_gate(
            mark_index, listing.started_at, listing.find_volumes_on(get_names(lost_servers)))
        return listing

    @contextmanager
    def record_early_write_gates(
        self, mark_index: int, lost_servers: list[Process]
    ) -> Iterator[None]:
        """Standbys replace lost members within seconds, so a later listing would check none."""
        is_stopping = threading.Event()

        def record_gates() -> None:
            end = time.monotonic() + EARLY_GATE_SECONDS
            while not is_stopping.wait(0.1) and time.monotonic() < end:
                with suppress(ApiUnavailableError):
                    listing = self.testbed.api.list_volumes("a")
                    self.add_write_gate(mark_index, listing.started_at,
                                        listing.find_volumes_on(get_names(lost_servers)))

        # The caller restores the servers next, so the last listing must have ended by then.
        with ThreadPoolExecutor() as executor:
            result = executor.submit(record_gates)
            try:
                yield
            finally:
                is_stopping.set()
        result.result()

    def add_write_gate(self, mark_index: int, until: float, volume_ids: set[str]) -> None:
        self.write_gates.append(WriteGate(mark_index, until, volume_ids & self.writer_ids))

    def wait_for_redundancy(self) -> float:
        """Returns the time at which every volume of zone a was seen healthy, or raises."""
        def is_redundant() -> bool:
            summary = self.testbed.api.list_servers()["summary"]
            return bool(summary["degraded_count"] + summary["unavailable_count"] == 0
                        and summary["healthy_count"] >= len(self.fill_sizes)
                        and self.testbed.api.get_recovery_status()["degraded_count"] == 0)

        wait_for_api(is_redundant, "all volumes are healthy", RECOVERY_TIMEOUT_SECONDS)
        return time.monotonic()

    def sum_stored_bytes(self, volume_ids: Iterable[str]) -> int:
        return sum(self.fill_sizes[volume_id] for volume_id in volume_ids)

    def compute_copy_floor(self, listing: Listing, lost_server: Process) -> float:
        written_sizes = {volume_id: self.fill_sizes[volume_id] for volume_id in self.writer_ids}
        return compute_copy_floor(self.parameters, listing, lost_server, written_sizes)

    def list_stalls(
        self, volume_ids: Collection[str], start: float, end: float = math.inf,
        kind: str = "write_stall",
    ) -> list[float]:
        """Returns the longest stall in the interval, for each of the volumes that has a writer."""
        return [compute_longest_stall(self.volume_reports[volume_id][kind], start, end)
                for volume_id in self.writer_ids.intersection(volume_ids)]
