"""The records of one zone, and the faults that they are evaluated against."""

from collections import Counter
from collections.abc import Collection, Sequence
from dataclasses import dataclass
from itertools import accumulate
from operator import itemgetter
from pathlib import Path
from typing import Any

from scenarios.machines.links import SLOTS_PER_SECOND
from scenarios.machines.records import read_records
from scenarios.measures import compute_longest_stall, summarize_stalls

# How far two machines' clocks may differ.
CLOCK_SKEW_SECONDS = 0.1


@dataclass(frozen=True)
class Fault:
    """Times are Unix seconds. Waits are cut to the interval from `start` to `end`."""

    zone: str
    servers: list[str]
    start: float
    end: float
    # An interval in which the servers could not acknowledge a write to any other server.
    lost: tuple[float, float] | None = None
    # If not, volumes with both members on the servers are reported apart, as unavailable.
    are_servers_readable: bool = False
    # When a fault that comes and goes ended.
    healed_at: float | None = None


def compute_write_p99(writers: Sequence[Any], start: float, end: float) -> float | None:
    """Each recorded write stands for `weight` writes of its volume."""
    samples = sorted((last - first, writer["weight"]) for writer in writers
                     for first, last in writer["writes"] if start <= first < end)
    totals = list(accumulate(weight for _, weight in samples))
    return next((latency for (latency, _), total in zip(samples, totals)
                 if total >= 0.99 * totals[-1]), None)


class Zone:
    """A pair is a segment, or a volume of the default layout, whose id it then has."""

    def __init__(self, directory: Path, name: str, writers: dict[str, Any]) -> None:
        self.events = list(read_records(directory, "event"))
        self.health, self.recovery, self.listings, self.traffic, self.forecasts, pairs = (
            [record for record in read_records(directory, kind) if record["zone"] == name]
            for kind in ("health", "recovery", "members", "traffic", "forecast", "pair"))
        self.pairs = {pair["id"]: pair for pair in pairs}
        self.writers = {pair_id: writers[pair_id] for pair_id in self.pairs.keys() & writers.keys()}
        self.server_names = {server for record in read_records(directory, "servers")
                             if record["zone"] == name for server in record["names"]}
        self.budget = self.recovery[0]["budget_bytes_per_second"]
        self.sent_bytes: Counter[int] = Counter()
        for record in self.traffic:
            self.sent_bytes.update(dict(record["sizes"]))

    def get_members(self, time: float) -> dict[str, list[str]]:
        return {pair_id: names for listing in self.listings if listing["time"] <= time
                for pair_id, names in listing["changes"].items()}

    def find_volumes_on(self, servers: Collection[str], time: float, count: int = 1) -> set[str]:
        """Returns the volumes with at least `count` members of one pair on `servers`."""
        server_set = set(servers)
        return {self.pairs[pair_id]["volume_id"]
                for pair_id, names in self.get_members(time).items()
                if len(server_set.intersection(names)) >= count}

    def compute_peak_share(self, slots: Collection[int]) -> float:
        """Returns the traffic of the busiest 1 s window from one of `slots`, over the budget."""
        return float(max((sum(self.sent_bytes[slot + offset] for offset in range(SLOTS_PER_SECOND))
                          for slot in slots), default=0) / self.budget)

    def summarize_writers(self, volume_ids: Collection[str], start: float, end: float) -> Any:
        writers = [self.writers[volume_id] for volume_id in self.writers.keys() & volume_ids]
        return {"write_p99_seconds": compute_write_p99(writers, start, end)} | {
            kind: summarize_stalls([compute_longest_stall(writer[kind], start, end)
                                    for writer in writers])
            for kind in ("write_stall", "read_stall")}

    def find_lone_deadlines(
        self, servers: Collection[str], start: float, end: float
    ) -> dict[str, float]:
        """Returns until when each pair is known to have kept its one member on `servers`.

        Standbys replace members faster than a large zone can be listed. A pair also keeps its
        members until its next cutover, whose event has the time of the commit.
        """
        server_set = set(servers)

        def list_lone_pairs(time: float) -> set[str]:
            return {pair_id for pair_id, names in self.get_members(time).items()
                    if len(server_set.intersection(names)) == 1}

        times = [listing["time"] for listing in self.listings]
        listed_at = max((time for time in times if time < start), default=start)
        initial_ids = list_lone_pairs(listed_at)
        deadlines = {event["volume_id"]: min(event["time"], end)
                     for event in sorted(self.events, key=itemgetter("time"), reverse=True)
                     if event["event"] == "copy" and event["time"] >= listed_at
                     and event["volume_id"] in initial_ids}
        for time in times:
            if start <= time <= end:
                for pair_id in list_lone_pairs(time):
                    deadlines[pair_id] = max(deadlines.get(pair_id, time), time)
        return {pair_id: time - CLOCK_SKEW_SECONDS for pair_id, time in deadlines.items()}

    def count_lone_writes(self, servers: Collection[str], start: float, end: float) -> Counter[str]:
        """Checks P3. A volume counts as checked if it submitted a write while it had one copy.

        The records name no offsets, so segmented volumes are left out.
        """
        pair_counts = Counter(pair["volume_id"] for pair in self.pairs.values())
        counts = Counter(checked_volume_count=0, violation_count=0)
        for volume_id, deadline in self.find_lone_deadlines(servers, start, end).items():
            if volume_id in self.writers and pair_counts[volume_id] == 1:
                ends = [last for first, last in self.writers[volume_id]["writes"]
                        if start <= first <= deadline]
                counts.update(checked_volume_count=int(bool(ends)),
                              violation_count=sum(last <= deadline for last in ends))
        return counts
