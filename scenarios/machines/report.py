"""Checks the promises and computes each fault's figures, from the records of all machines."""

import math
from collections import Counter
from collections.abc import Collection, Sequence
from itertools import pairwise
from operator import itemgetter
from pathlib import Path
from typing import Any

from scenarios.machines.links import SLOTS_PER_SECOND
from scenarios.machines.records import read_records
from scenarios.machines.zone import Fault, Zone
from scenarios.measures import compute_longest_stall, summarize_stalls

# The part of the default budget that copies may use (docs/internals/recovery.md).
COPY_SHARE = 0.936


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
    settings = zone.recovery[0]
    zone_rate = min(COPY_SHARE * zone.budget,
                    settings.get("copy_limit_bytes_per_second") or math.inf)
    server_rate = settings["server_cap"] * first["server_bandwidth"]
    return None if bytes_per_target is None else float(max(
        total_bytes / zone_rate, max(bytes_per_target, *bytes_by_source.values()) / server_rate))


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


def compute_copied_bytes(samples: Sequence[Any], start: float, end: float) -> int | None:
    """Uses the samples around the period, because there are none while placement is down."""
    if not samples:
        return None
    first = next((sample for sample in reversed(samples) if sample["time"] <= start), samples[0])
    last = next((sample for sample in samples if sample["time"] >= end), samples[-1])
    return int(last["copied_bytes_total"] - first["copied_bytes_total"])


def summarize_copies(zone: Zone, start: float, end: float) -> Any:
    """`distinct_bytes` is what one whole copy of each pair to each of its targets would take."""
    samples = [sample for sample in zone.recovery if start <= sample["time"] <= end]
    targets = {tuple(copy) for sample in samples for copy in sample["started_copies"]}
    members = zone.get_members(start)
    move_counts: Counter[str] = Counter()
    for listing in zone.listings:
        if start < listing["time"] <= end:
            move_counts.update(listing["changes"].keys())
            targets.update((pair_id, name) for pair_id, names in listing["changes"].items()
                           for name in names if name not in members.get(pair_id, names))
            members |= listing["changes"]
    return {
        "move_count": move_counts.total(),
        "writer_move_count": sum(count for pair_id, count in move_counts.items()
                                 if zone.pairs[pair_id]["volume_id"] in zone.writers),
        "max_moves_of_one_volume": max(move_counts.values(), default=0),
        "copied_bytes": compute_copied_bytes(zone.recovery, start, end),
        "distinct_bytes": sum(zone.pairs[pair_id]["size_bytes"] for pair_id, _ in targets
                              if pair_id in zone.pairs)}


def compute_utilization(zone: Zone, fault: Fault) -> float | None:
    """Work waits while the pairs that wait for the budget could use 1 s of it."""
    minimum_count = zone.budget / max(pair["size_bytes"] for pair in zone.pairs.values())
    slots = [slot for first, second in pairwise(zone.recovery)
             if fault.start <= first["time"] and second["time"] <= min(fault.end, first["time"] + 2)
             and all(sample["queued_count_by_reason"].get("budget", 0) >= minimum_count
                     for sample in (first, second))
             for slot in range(int(first["time"] * SLOTS_PER_SECOND),
                               int(second["time"] * SLOTS_PER_SECOND))]
    if not slots:
        return None
    sent_bytes = sum(zone.sent_bytes[slot] for slot in slots)
    return float(sent_bytes * SLOTS_PER_SECOND / len(slots) / zone.budget)


def evaluate_fault(zone: Zone, fault: Fault, links: Sequence[Any]) -> Any:
    listings = [listing for listing in zone.listings if fault.start < listing["time"] <= fault.end]
    health = [sample for sample in zone.health if fault.start <= sample["time"] <= fault.end]
    affected_ids = zone.find_volumes_on(fault.servers, fault.start)
    unavailable_ids = (set() if fault.are_servers_readable
                       else zone.find_volumes_on(fault.servers, fault.start, count=2))
    ids_by_time = {listing["time"]: zone.find_volumes_on(fault.servers, listing["time"])
                   for listing in listings}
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
        "slow_after_seconds": {
            name: sample["time"] - fault.start for sample in reversed(zone.recovery)
            if fault.start <= sample["time"] <= fault.end for name in sample["slow_servers"]},
        "copies": summarize_copies(zone, fault.start, fault.end),
        "after_heal": fault.healed_at and {
            "write_stall": summarize_stalls([
                stall for volume_id in affected_ids & zone.writers.keys()
                if (stall := compute_longest_stall(
                    zone.writers[volume_id]["write_stall"], fault.healed_at, fault.end)) > 0]),
            "copies": summarize_copies(zone, fault.healed_at, fault.end)},
        "budget_share_while_work_waits": compute_utilization(zone, fault),
        "recovery_bytes": sum(zone.sent_bytes[slot] for slot in slots),
        "peak_budget_share": zone.compute_peak_share(slots),
        "lone_writes": zone.count_lone_writes(fault.servers, *fault.lost) if fault.lost else None}


def check_disks(directory: Path, members: dict[str, list[str]],
                standby_count: int) -> dict[str, int]:
    digests = {(replica["volume_id"], replica["server"]): replica["digest"]
               for replica in read_records(directory, "digest") if not replica.get("is_cached")}
    numbers = {int(volume_id[-16:], 16): names for volume_id, names in members.items()}
    pairs = [[digests.pop((number, name), None) for name in names]
             for number, names in numbers.items()]
    return {"volumes without two identical replicas on disk": sum(
                first is None or first != second for first, second in pairs),
            "surplus replicas on disk": max(
                0, sum(number in numbers for number, _ in digests) - standby_count)}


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
    # Pausing recovery for the final read-back ends the standbys' grants, and not their replicas.
    standby_count = sum(max(sample["standby_count"] for sample in zone.recovery)
                        for zone in zones.values())
    return {
        "faults": results,
        "iops": sum(load["summary"]["iops"] for load in loads),
        "peak_budget_share": peak_share,
        "violations": check_disks(directory, members, standby_count) | {
            "wrong reads, I/O errors and incomplete read-backs": sum(
                run["summary"]["violation_count"] + run["summary"]["unverified_volume_count"]
                for run in fills + loads + sweeps),
            "volumes not read in full": len(
                {pair["volume_id"] for zone in zones.values() for pair in zone.pairs.values()}
                .difference(*(sweep["volume_ids"] for sweep in sweeps))),
            "writes acknowledged with one copy": sum(
                result["lone_writes"]["violation_count"]
                for result in results.values() if result["lone_writes"]),
            "faults whose check of P3 covered no volume": sum(
                result["lone_writes"]["checked_volume_count"] == 0
                for result in results.values() if result["lone_writes"]),
            "budget exceeded": int(peak_share > 1),
            "packets that the meters missed": sum(
                record["missed_count"] for zone in zones.values() for record in zone.traffic)}}
