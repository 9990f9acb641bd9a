"""Pure functions from samples and from the load generator's report to figures."""

import math
import re
from bisect import bisect_left, bisect_right
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from datetime import datetime
from itertools import pairwise
from statistics import fmean
from typing import Any

from scenarios.monitor import CounterSample, ZoneSample

GUEST_TIMEOUT_SECONDS = 30
# Of event_log.h: an event's allocation, its pointer and its index, and the capacity.
EVENT_BYTES = 80 + 8 + 8
MAX_EVENT_COUNT = 256 * 2048


def compute_quantile(values: Iterable[float], fraction: float) -> float | None:
    ordered = sorted(values)
    return ordered[max(math.ceil(fraction * len(ordered)) - 1, 0)] if ordered else None


def compute_hourly_growth(points: Sequence[tuple[float, float]]) -> float:
    """Returns the rise from the first third of the points to the last, in % per hour.

    It compares the mean of each third's lowest quarter, which a leak raises, and a burst of work,
    a change of leader or a single low sample does not. 100% is the first third's minimum.
    """
    count = len(points) // 3
    first, last = (sorted(value for _, value in part)[:max(count // 4, 1)]
                   for part in (points[:count], points[-count:]))
    hours = (points[-count][0] - points[0][0]) / 3600
    return 100 * (fmean(last) - fmean(first)) / first[0] / hours


def parse_event_times(controller_log: str) -> list[float]:
    """Returns the Unix times of the volumes' events, in ascending order."""
    return sorted(datetime.fromisoformat(text).timestamp()
                  for text in re.findall(r"(?m)^time=(\S+) .* event=", controller_log))


def compute_history_bytes(
    zone_event_times: Sequence[float], own_event_times: Sequence[float], unix_time: float
) -> int:
    """Returns the least memory that a controller has used for events until `unix_time`.

    It had all of the zone's events when it last logged one as the leader.
    """
    own_count = bisect_right(own_event_times, unix_time)
    if own_count == 0:
        return 0
    event_count = bisect_right(zone_event_times, own_event_times[own_count - 1])
    return EVENT_BYTES * min(event_count, MAX_EVENT_COUNT)


def summarize_stalls(stalls: Sequence[float]) -> dict[str, float | None]:
    timeout_count = sum(stall > GUEST_TIMEOUT_SECONDS for stall in stalls)
    return {
        "volume_count": len(stalls),
        "p50_seconds": compute_quantile(stalls, 0.5),
        "p99_seconds": compute_quantile(stalls, 0.99),
        "max_seconds": compute_quantile(stalls, 1),
        "share_over_30_seconds": timeout_count / len(stalls) if stalls else None,
    }


def compute_longest_stall(stall: Mapping[str, Any], start: float, end: float = math.inf) -> float:
    """The longest part of one wait between `start` and `end`. Unlisted short waits count as 0."""
    intervals: list[list[float]] = stall["intervals"]
    return max([0.0] + [min(last, end) - max(first, start) for first, last in intervals])


def compute_window_rates(samples: Sequence[CounterSample]) -> list[tuple[float, float]]:
    """Returns (end time, recovery bytes per second) for the 1 s window from each sample.

    A window ends at the first sample that is at least 1 s later, so the rate is never overstated.
    """
    finish_times = [sample.finished_at for sample in samples]
    rates = []
    for first in samples:
        if (index := bisect_left(finish_times, first.started_at + 1)) < len(samples):
            last = samples[index]
            rates.append((last.finished_at, (last.recovery_bytes - first.recovery_bytes)
                          / (last.finished_at - first.started_at)))
    return rates


def compute_counter_increase(
    samples: Sequence[CounterSample], start: float, end: float, name: str = "recovery_bytes"
) -> int:
    def read_at(time: float) -> int:
        index = bisect_left(samples, time, key=lambda sample: sample.finished_at)
        return int(getattr(samples[min(index, len(samples) - 1)], name))

    return read_at(end) - read_at(start)


def compute_exposure(samples: Sequence[ZoneSample]) -> float:
    """Returns the volume-seconds with one live copy."""
    return sum(first.degraded_count * (second.time - first.time)
               for first, second in pairwise(samples))


def compute_write_p99(report: Any, group: str, start: float, end: float) -> float | None:
    """Returns seconds, over the writes of `group` that were acknowledged in the interval."""
    counts: Counter[float] = Counter()
    for interval in report["timeline"]:
        if start <= interval["start"] <= end - report["interval_seconds"]:
            if group in interval["groups"]:
                counts.update(dict(interval["groups"][group]["writes"]["histogram"]))
    remaining_count = 0.99 * counts.total()
    for upper_bound_microseconds in sorted(counts):
        remaining_count -= counts[upper_bound_microseconds]
        if remaining_count <= 0:
            return upper_bound_microseconds / 1e6
    return None
