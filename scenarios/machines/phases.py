"""Shows where the time of a recovery goes: its phases, and what the surviving machines do."""

import statistics
from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping, Sequence
from operator import itemgetter
from pathlib import Path
from typing import Any

from scenarios.machines.records import read_records
from scenarios.machines.zone import Fault, Zone
from scenarios.measures import compute_quantile

BUSY_STATES = ("user", "nice", "system", "irq", "softirq")
LISTED_SOURCE_COUNT = 5


def summarize_times(times: Sequence[float]) -> dict[str, float | None]:
    return {"count": len(times), "half": compute_quantile(times, 0.5),
            "90%": compute_quantile(times, 0.9), "last": compute_quantile(times, 1)}


def find_first_times(entries: Iterable[tuple[str, float]], fault: Fault) -> dict[str, float]:
    """Returns each key's earliest time during the fault, in seconds from its start."""
    return {key: time - fault.start
            for key, time in sorted(entries, key=itemgetter(1), reverse=True)
            if fault.start <= time <= fault.end}


def find_resumption_times(zone: Zone, fault: Fault) -> dict[str, float]:
    """Returns when each writer's longest write stall ended."""
    waits = {volume_id: [wait for wait in writer["write_stall"]["intervals"]
                         if fault.start < wait[1] and wait[0] < fault.end]
             for volume_id, writer in zone.writers.items()}
    return {volume_id: max((last - first, last) for first, last in own_waits)[1] - fault.start
            for volume_id, own_waits in waits.items() if own_waits}


def compute_usage(samples: Sequence[Any], start: float, end: float) -> dict[str, float]:
    """Returns the shares of one machine's time, and its bytes per second."""
    times = [sample["time"] for sample in samples]
    first_index = bisect_right(times, start) - 1
    first, last = samples[first_index], samples[max(first_index + 1, bisect_right(times, end) - 1)]
    rates = {key: (last[key] - first[key]) / (last["time"] - first["time"])
             for key in first.keys() - {"server", "time"}}
    return {"computing": sum(rates.pop(state) for state in BUSY_STATES)} | rates


def average_usage(usages: Sequence[Mapping[str, float]]) -> dict[str, float]:
    return {key: statistics.fmean(usage[key] for usage in usages) for key in sorted(usages[0])}


def count_waiting_seconds(zone: Zone, start: float, end: float) -> Counter[str]:
    """Returns the volume-seconds that placement lists as active, and as queued for each reason."""
    samples = [sample for sample in zone.recovery if start <= sample["time"] <= end]
    seconds: Counter[str] = Counter()
    for sample, following in zip(samples, samples[1:]):
        counts = sample["queued_count_by_reason"] | {"active": sample["active_count"]}
        seconds.update({reason: round(count * (following["time"] - sample["time"]))
                        for reason, count in counts.items()})
    return seconds


def create_phase_report(directory: Path, fault: Fault) -> Any:
    """A source is the surviving member of a writer. It finishes a phase with its last writer."""
    zone = Zone(directory, fault.zone,
                {writer["id"]: writer for writer in read_records(directory, "writer")})
    source_by_volume = {volume_id: survivors.pop()
                        for volume_id, names in zone.get_members(fault.start).items()
                        if volume_id in zone.writers
                        and len(survivors := set(names) - set(fault.servers)) == 1}

    def find_event_times(kind: str, key: str) -> dict[str, float]:
        return find_first_times(
            ((event[key], event["time"]) for event in zone.events if event["event"] == kind), fault)

    def group_by_source(times: Mapping[str, float]) -> dict[str, float]:
        last_times: dict[str, float] = defaultdict(float)
        for volume_id in times.keys() & source_by_volume.keys():
            source = source_by_volume[volume_id]
            last_times[source] = max(last_times[source], times[volume_id])
        return last_times

    phases = {
        "failover": find_event_times("failover", "volume_id"),
        "copy granted": find_first_times(((copy[0], sample["time"]) for sample in zone.recovery
                                          for copy in sample["started_copies"]), fault),
        "cutover": find_event_times("copy", "volume_id"),
        "writes resume": find_resumption_times(zone, fault)}
    finish_times = group_by_source(phases["writes resume"])
    tail_start = fault.start + (compute_quantile(list(finish_times.values()), 0.9) or 0)
    samples = defaultdict(list)
    for sample in read_records(directory, "usage"):
        samples[sample["server"]].append(sample)
    usages = {source: compute_usage(samples[source], fault.start, fault.start + seconds)
              for source, seconds in finish_times.items() if source in samples}
    writer_counts = Counter(source_by_volume.values())
    return {
        "detection": summarize_times(list(find_event_times("server_down", "server").values())),
        "sources": {name: summarize_times(list(group_by_source(times).values()))
                    for name, times in phases.items()},
        "writers": {name: summarize_times([times[key] for key in times.keys() & source_by_volume])
                    for name, times in phases.items()},
        "stalls": zone.summarize_writers(source_by_volume.keys(), fault.start, fault.end),
        "writers_per_source": summarize_times(list(writer_counts.values())),
        "usage_before": average_usage([compute_usage(samples[source], fault.start - 10, fault.start)
                                       for source in usages]),
        "usage_until_90%": average_usage([compute_usage(samples[source], fault.start, tail_start)
                                          for source in usages]),
        "volume_seconds_until_90%": count_waiting_seconds(zone, fault.start, tail_start),
        "last_sources": [
            {"server": source, "seconds": finish_times[source],
             "writer_count": writer_counts[source], **usages[source]}
            for source in sorted(usages, key=finish_times.__getitem__)[-LISTED_SOURCE_COUNT:]]}
