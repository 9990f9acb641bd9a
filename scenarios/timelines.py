"""Turns the samples of a run into the series of its plots."""

from collections.abc import Iterable
from itertools import pairwise
from typing import Any

from harness import MIB
from scenarios.measures import compute_window_rates
from scenarios.monitor import ROLES
from scenarios.parameters import MEGABYTE
from scenarios.run import Run

STALLED_VOLUMES = "Volumes with a stalled write"
RECOVERY_TRAFFIC = "Recovery traffic in 1 s windows, MB/s"
REDUNDANCY = "Volumes without full redundancy"
# The counters are sampled far more often than a plot can show.
WINDOWS_PER_POINT = 10


def add_timelines(run: Run, report: Any) -> None:
    def add_series(title: str, name: str, points: Iterable[tuple[float, float]]) -> None:
        run.result.timelines.setdefault(title, {})[name] = [
            (round(time - run.started_at, 2), round(value, 3)) for time, value in points]

    for group in report["timeline"][0]["groups"]:
        samples = [(entry["start"], entry["groups"][group]) for entry in report["timeline"][:-1]]
        add_series(STALLED_VOLUMES, group,
                   ((time, sample["stalled_volume_count"]) for time, sample in samples))
        add_series("Acknowledged writes per second", group, (
            (time, sample["writes"]["count"] / report["interval_seconds"])
            for time, sample in samples))

    monitor = run.monitor
    rates = compute_window_rates(monitor.counters)
    peaks = [max(rates[index:index + WINDOWS_PER_POINT], key=lambda point: point[1])
             for index in range(0, len(rates), WINDOWS_PER_POINT)]
    add_series(RECOVERY_TRAFFIC, "measured", ((time, rate / MEGABYTE) for time, rate in peaks))
    add_series(RECOVERY_TRAFFIC, "budget", (
        (time, run.parameters.budget_bytes_per_second / MEGABYTE)
        for time, _ in (peaks[0], peaks[-1])))
    add_series(REDUNDANCY, "degraded", ((zone.time, zone.degraded_count) for zone in monitor.zone))
    add_series(REDUNDANCY, "unavailable",
               ((zone.time, zone.unavailable_count) for zone in monitor.zone))
    for reason in sorted({reason for _, status in monitor.recovery
                          for reason in status["queued_count_by_reason"]}):
        add_series("Recovery queue by reason", reason, (
            (time, status["queued_count_by_reason"].get(reason, 0))
            for time, status in monitor.recovery))
    add_series("Packets per second from the servers to placement", "packets", (
        (last.finished_at, (last.placement_packet_count - first.placement_packet_count)
         / (last.finished_at - first.finished_at))
        for first, last in pairwise(monitor.counters[::50])))

    resources = monitor.resources
    for role in ROLES:
        add_series("Resident memory, MiB", role,
                   ((sample.time, sample.resident_bytes[role] / MIB) for sample in resources))
        add_series("File descriptors", role,
                   ((sample.time, sample.descriptor_counts[role]) for sample in resources))
        # A process that exits takes its processor time out of the sum.
        add_series("Processor cores", role, (
            (last.time, max(last.cpu_seconds[role] - first.cpu_seconds[role], 0)
             / (last.time - first.time)) for first, last in pairwise(resources)))
    add_series("Disk use, MiB", "servers",
               ((sample.time, sample.disk_bytes / MIB) for sample in resources))
    add_series("Disk use, MiB", "etcd",
               ((sample.time, sample.etcd_bytes / MIB) for sample in resources))
