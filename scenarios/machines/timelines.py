"""Turns the records of one fault into a result that `scenarios.compare` can draw."""

from bisect import bisect_right
from pathlib import Path
from typing import Any

from scenarios.machines.links import SLOTS_PER_SECOND
from scenarios.machines.records import read_records
from scenarios.machines.zone import Fault, Zone
from scenarios.parameters import MEGABYTE
from scenarios.timelines import RECOVERY_TRAFFIC, STALLED_VOLUMES

POINTS_PER_SECOND = 4


def count_stalled_volumes(writers: list[Any], times: list[float]) -> list[int]:
    intervals = [interval for writer in writers for interval in writer["write_stall"]["intervals"]]
    starts, ends = (sorted(interval[index] for interval in intervals) for index in (0, 1))
    return [bisect_right(starts, time) - bisect_right(ends, time) for time in times]


def create_timelines(directory: Path, fault: Fault, injected_bugs: list[str]) -> Any:
    zone = Zone(directory, fault.zone,
                {writer["id"]: writer for writer in read_records(directory, "writer")})
    offsets = [index / POINTS_PER_SECOND
               for index in range(round((fault.end - fault.start) * POINTS_PER_SECOND))]
    times = [fault.start + offset for offset in offsets]
    affected_ids = zone.find_volumes_on(fault.servers, fault.start)
    groups = {"affected": zone.writers.keys() & affected_ids,
              "others": zone.writers.keys() - affected_ids}
    rates = [zone.compute_peak_share([int((time - 1) * SLOTS_PER_SECOND)]) * zone.budget / MEGABYTE
             for time in times]
    return {
        "injected_bugs": injected_bugs,
        "events": [(fault.healed_at - fault.start, "links healed")] if fault.healed_at else [],
        "timelines": {
            RECOVERY_TRAFFIC: {
                "measured": list(zip(offsets, rates)),
                "budget": [(offset, zone.budget / MEGABYTE) for offset in (0, offsets[-1])]},
            STALLED_VOLUMES: {
                name: list(zip(offsets, count_stalled_volumes(
                    [zone.writers[volume_id] for volume_id in volume_ids], times)))
                for name, volume_ids in groups.items()}}}
