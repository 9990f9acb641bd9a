"""Checks the promises and computes each fault's figures, from the records of all machines."""

import math
from collections import Counter
from collections.abc import Collection, Sequence
from dataclasses import dataclass
from itertools import accumulate, pairwise
from operator import itemgetter
from pathlib import Path
from typing import Any

from scenarios.machines.links import SLOTS_PER_SECOND
from scenarios.machines.records import read_records
from scenarios.measures import compute_longest_stall, summarize_stalls

# The part of the default budget that copies may use (docs/recovery.md).
COPY_SHARE = 0.936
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

    def count_lone_writes(self, servers: Collection[str], start: float, end: float) -> Counter[str]:
        """Checks P3: a pair that is listed across the fault has been so since `start`.

        The records name no offsets, so segmented volumes are left out.
        """
        pair_counts = Counter(pair["volume_id"] for pair in self.pairs.values())
        server_set = set(servers)
        deadlines = {volume_id: listing["time"] - CLOCK_SKEW_SECONDS for listing in self.listings
                     if start <= listing["time"] <= end
                     for volume_id, names in self.get_members(listing["time"]).items()
                     if volume_id in self.writers and pair_counts[volume_id] == 1
                     and len(server_set.intersection(names)) == 1}
        return Counter(checked_volume_count=len(deadlines), violation_count=sum(
            start <= first and last <= deadline for volume_id, deadline in deadlines.items()
            for first, last in self.writers[volume_id]["writes"]))


def compute_copy_floor(zone: Zone, fault: Fault) -> float | None:
    """Returns seconds, or None without space. Assumes equal servers, full volumes, no standby."""
    members = zone.get_members(fault.start)
    first = zone.health[0]
    lost_servers = set(fault.servers)
    down_servers = next(
        sample["down_servers"] for sample in zone.health if sample["time"] >= fault.start)
    free_bytes = {name: first["capacity_bytes"] // first["server_count"]
                  for name in zone.server_names - lost_servers - set(down_servers)}
    bytes_by_source: Counter[str] = Counter()
    # Targets receive whole pairs, so their bytes are multiples of this.
    unit_size = 0
    for pair_id, names in members.items():
        pair = zone.pairs[pair_id]
        sources = set(names) - lost_servers
        for name in sources & free_bytes.keys():
            free_bytes[name] -= pair["size_bytes"]
        if len(sources) == 1 and pair["volume_id"] in zone.writers:
            bytes_by_source[sources.pop()] += pair["size_bytes"]
            unit_size = math.gcd(unit_size, pair["size_bytes"])
    if not bytes_by_source:
        return 0
    total_bytes = bytes_by_source.total()
    bytes_per_target = next(
        (limit for limit in range(0, max(free_bytes.values(), default=0) + 1, unit_size)
         if sum(min(size - size % unit_size, limit) for size in free_bytes.values())
         >= total_bytes), None)
    return None if bytes_per_target is None else float(max(
        total_bytes / (COPY_SHARE * zone.budget),
        max(bytes_per_target, *bytes_by_source.values()) / first["server_bandwidth"]))


def compare_forecasts(zone: Zone, fault: Fault, volume_ids: Collection[str]) -> Any:
    """Returns each writer's stall beside the last forecast before the fault, if there is one."""
    forecasts: dict[str, Any] = next(
        (record["volumes"] for record in reversed(zone.forecasts) if record["time"] < fault.start),
        {})
    return {zone.pairs[volume_id]["name"]: forecasts[volume_id] | {
                "write_stall_seconds": compute_longest_stall(
                    zone.writers[volume_id]["write_stall"], fault.start, fault.end)}
            for volume_id in sorted(forecasts.keys() & zone.writers.keys() & set(volume_ids))}


def list_stalls_after_links(zone: Zone, fault: Fault, links: Sequence[Any]) -> list[float]:
    """For each writer that waited when its pair's link returned, the wait from that moment."""
    returned_at: dict[tuple[str, ...], float] = {}
    for link in sorted(links, key=itemgetter("time")):
        if fault.start <= link["time"] <= fault.end:
            returned_at[tuple(sorted(link["servers"]))] = link["time"]
    members = zone.get_members(fault.start)
    return [stall for volume_id, writer in zone.writers.items()
            if (time := returned_at.get(tuple(members[volume_id])))
            and (stall := compute_longest_stall(writer["write_stall"], time, fault.end)) > 0]


def evaluate_fault(zone: Zone, fault: Fault, links: Sequence[Any]) -> Any:
    listings = [listing for listing in zone.listings if fault.start < listing["time"] <= fault.end]
    health = [sample for sample in zone.health if fault.start <= sample["time"] <= fault.end]
    affected_ids = zone.find_volumes_on(fault.servers, fault.start)
    unavailable_ids = (set() if fault.are_servers_readable
                       else zone.find_volumes_on(fault.servers, fault.start, count=2))
    copied_totals = [sample["copied_bytes_total"] for sample in zone.recovery
                     if fault.start <= sample["time"] <= fault.end]
    ids_by_time = {listing["time"]: zone.find_volumes_on(fault.servers, listing["time"])
                   for listing in listings}
    move_counts = Counter(volume_id for listing in listings for volume_id in listing["changes"])
    slots = range(int(fault.start * SLOTS_PER_SECOND), int(fault.end * SLOTS_PER_SECOND))
    return {
        "affected": zone.summarize_writers(affected_ids - unavailable_ids, fault.start, fault.end),
        "unavailable": zone.summarize_writers(unavailable_ids, fault.start, fault.end),
        "forecasts": compare_forecasts(zone, fault, affected_ids),
        "unaffected": zone.summarize_writers(
            zone.writers.keys() - affected_ids.union(*ids_by_time.values()),
            fault.start, fault.end),
        "write_stall_after_links": summarize_stalls(list_stalls_after_links(zone, fault, links)),
        "affected_volume_count": len(affected_ids),
        "copy_floor_seconds": compute_copy_floor(zone, fault),
        "evacuation_seconds": next((time - fault.start for time, volume_ids in ids_by_time.items()
                                    if not volume_ids & zone.writers.keys()), None),
        "exposure_volume_seconds": sum(first["degraded_count"] * (second["time"] - first["time"])
                                       for first, second in pairwise(health)),
        "last_degraded_seconds": max(
            (sample["time"] - fault.start for sample in health
             if sample["degraded_count"] + sample["unavailable_count"]), default=None),
        "other_servers_declared_down": sorted(
            {name for sample in health for name in sample["down_servers"]} - set(fault.servers)),
        "move_count": move_counts.total(),
        "max_moves_of_one_volume": max(move_counts.values(), default=0),
        "copied_bytes": copied_totals[-1] - copied_totals[0] if copied_totals else None,
        "recovery_bytes": sum(zone.sent_bytes[slot] for slot in slots),
        "peak_budget_share": zone.compute_peak_share(slots),
        "lone_writes": zone.count_lone_writes(fault.servers, *fault.lost) if fault.lost else None}


def check_disks(directory: Path, members: dict[str, list[str]]) -> dict[str, int]:
    digests = {(replica["volume_id"], replica["server"]): replica["digest"]
               for replica in read_records(directory, "digest") if not replica.get("is_cached")}
    numbers = {int(volume_id[-16:], 16): names for volume_id, names in members.items()}
    pairs = [[digests.pop((number, name), None) for name in names]
             for number, names in numbers.items()]
    return {"volumes without two identical replicas on disk": sum(
                first is None or first != second for first, second in pairs),
            "surplus replicas on disk": sum(number in numbers for number, _ in digests)}


def create_report(directory: Path, faults: dict[str, Fault]) -> Any:
    """Every value in "violations" is 0 if the promises held."""
    writers = {writer["id"]: writer for writer in read_records(directory, "writer")}
    zones = {name: Zone(directory, name, writers)
             for name in {fault.zone for fault in faults.values()}}
    links = list(read_records(directory, "link"))
    results = {name: evaluate_fault(zones[fault.zone], fault, links)
               for name, fault in faults.items()}
    members = {volume_id: names for zone in zones.values()
               for volume_id, names in zone.get_members(zone.listings[-1]["time"]).items()}
    fills, loads, sweeps = (
        list(read_records(directory, kind)) for kind in ("fill", "load", "verify"))
    peak_share = max(zone.compute_peak_share(zone.sent_bytes.keys()) for zone in zones.values())
    return {
        "faults": results,
        "iops": sum(load["summary"]["iops"] for load in loads),
        "peak_budget_share": peak_share,
        "violations": check_disks(directory, members) | {
            "wrong reads, I/O errors and incomplete read-backs": sum(
                run["summary"]["violation_count"] + run["summary"]["unverified_volume_count"]
                for run in fills + loads + sweeps),
            "volumes not read in full": len(
                {pair["volume_id"] for zone in zones.values() for pair in zone.pairs.values()}
                .difference(*(sweep["volume_ids"] for sweep in sweeps))),
            "writes acknowledged with one copy": sum(
                result["lone_writes"]["violation_count"]
                for result in results.values() if result["lone_writes"]),
            "budget exceeded": int(peak_share > 1),
            "packets that the meters missed": sum(
                record["missed_count"] for zone in zones.values() for record in zone.traffic)}}
