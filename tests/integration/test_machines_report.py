"""Each check of the report for separate machines fails on records that break its promise."""

import pytest

from scenarios.machines.phases import create_phase_report
from scenarios.machines.records import append_record
from scenarios.machines.report import COPY_SHARE, compute_copied_bytes, create_report
from scenarios.machines.timelines import create_timelines
from scenarios.machines.zone import Fault, compute_write_p99
from scenarios.timelines import RECOVERY_TRAFFIC, STALLED_VOLUMES

VOLUME_ID = "vol-a-0-0000000000000007"
FAULTS = {"loss": Fault("a", ["lost"], start=10, end=30, lost=(11, 30))}


def write_records(directory, acknowledged_at=20, digests=(("kept", "x"), ("new", "x")),
                  sizes=((240, 60), (260, 60)), wrong_read_count=0, verified_ids=(VOLUME_ID,),
                  listing_times=range(31), submitted_at=12):
    """One volume loses a member at 10 s, and is listed with a new one from 20 s on."""
    for time in listing_times:
        changes = {0: {VOLUME_ID: ["kept", "lost"]}, 20: {VOLUME_ID: ["kept", "new"]}}.get(time, {})
        append_record(directory, "members", zone="a", time=time, changes=changes)
    for time in range(31):
        append_record(directory, "health", zone="a", time=time, degraded_count=10 <= time < 20,
                      unavailable_count=0, down_servers=[], provisioned_bytes=200,
                      capacity_bytes=600, server_count=3, server_bandwidth=100)
    append_record(directory, "servers", zone="a", names=["kept", "lost", "new"])
    append_record(directory, "pair", zone="a", id=VOLUME_ID, volume_id=VOLUME_ID, name="tenant-0",
                  size_bytes=100)
    append_record(directory, "forecast", zone="a", time=9,
                  volumes={VOLUME_ID: {"expected_stall_seconds": 2}})
    for time in (11.5, 12.5):
        append_record(directory, "recovery", zone="a", time=time, budget_bytes_per_second=100,
                      copied_bytes_total=100 * time, queued_count_by_reason={"budget": 1},
                      active_count=2, standby_count=0, server_cap=1, slow_servers=["lost"],
                      started_copies=[[VOLUME_ID, "abandoned"]])
    append_record(directory, "traffic", zone="a", sizes=sizes, missed_count=0)
    waits = [[submitted_at, acknowledged_at]]
    append_record(directory, "writer", id=VOLUME_ID, writes=waits, weight=1,
                  write_stall={"intervals": waits}, read_stall={"intervals": []})
    append_record(directory, "verify", volume_ids=verified_ids,
                  summary={"violation_count": wrong_read_count, "unverified_volume_count": 0})
    for server, digest in digests:
        append_record(directory, "digest", server=server, volume_id=7, digest=digest)


def test_report_of_a_correct_recovery(tmp_path):
    write_records(tmp_path)
    report = create_report(tmp_path, FAULTS)
    assert not any(report["violations"].values())
    fault = report["faults"]["loss"]
    assert fault["affected"]["write_stall"]["max_seconds"] == 8
    assert (fault["exposure_volume_seconds"], fault["evacuation_seconds"]) == (10, 10)
    assert (fault["recovery_bytes"], fault["peak_budget_share"]) == (120, 0.6)
    assert fault["copy_floor_seconds"] == pytest.approx(1 / COPY_SHARE)
    assert fault["forecasts"] == {
        "tenant-0": {"expected_stall_seconds": 2, "write_stall_seconds": 8}}
    assert fault["copies"] == {
        "move_count": 1, "writer_move_count": 1, "max_moves_of_one_volume": 1,
        "copied_bytes": 100, "distinct_bytes": 200}
    assert fault["budget_share_while_work_waits"] == pytest.approx(0.6)
    assert fault["slow_after_seconds"] == {"lost": 1.5}


def test_timelines_show_the_stall_and_the_traffic(tmp_path):
    write_records(tmp_path)
    timelines = create_timelines(tmp_path, FAULTS["loss"], [])["timelines"]
    stalled_offsets = [offset for offset, count in timelines[STALLED_VOLUMES]["affected"] if count]
    assert (stalled_offsets[0], stalled_offsets[-1]) == (2, 9.75)
    assert max(rate for _, rate in timelines[RECOVERY_TRAFFIC]["measured"]) == pytest.approx(60e-6)


def test_write_p99_counts_each_sample_with_its_weight():
    writers = [{"writes": [[0, 1]], "weight": 199}, {"writes": [[0, 5]], "weight": 1}]
    assert compute_write_p99(writers, 0, 1) == 1
    writers[1]["weight"] = 3
    assert compute_write_p99(writers, 0, 1) == 5


@pytest.mark.parametrize("defect, expected_violation", [
    ({"acknowledged_at": 18.5}, "writes acknowledged with one copy"),
    ({"listing_times": [0, 20]}, "faults whose check of P3 covered no volume"),
    ({"submitted_at": 19.5}, "faults whose check of P3 covered no volume"),
    ({"sizes": [(240, 60), (259, 60)]}, "budget exceeded"),
    ({"digests": [("kept", "x"), ("new", "y")]}, "volumes without two identical replicas on disk"),
    ({"digests": []}, "volumes without two identical replicas on disk"),
    ({"digests": [("kept", "x"), ("new", "x"), ("lost", "x")]}, "surplus replicas on disk"),
    ({"wrong_read_count": 1}, "wrong reads, I/O errors and incomplete read-backs"),
    ({"verified_ids": []}, "volumes not read in full"),
])
def test_report_names_the_violation(tmp_path, defect, expected_violation):
    write_records(tmp_path, **defect)
    violations = create_report(tmp_path, FAULTS)["violations"]
    assert [name for name, count in violations.items() if count] == [expected_violation]


@pytest.mark.parametrize("acknowledged_at, violation_count", [(19, 1), (20, 0)])
def test_cutover_event_checks_a_volume_that_no_listing_saw_with_one_copy(
        tmp_path, acknowledged_at, violation_count):
    write_records(tmp_path, acknowledged_at=acknowledged_at, listing_times=[0, 20])
    for time in (19.5, 25):
        append_record(tmp_path, "event", time=time, event="copy", volume_id=VOLUME_ID, server="new")
    assert create_report(tmp_path, FAULTS)["faults"]["loss"]["lone_writes"] == {
        "checked_volume_count": 1, "violation_count": violation_count}


def test_copied_bytes_include_an_outage_of_placement():
    samples = [{"time": time, "copied_bytes_total": total}
               for time, total in [(8, 0), (9, 5), (100, 900), (101, 905), (102, 999)]]
    assert compute_copied_bytes(samples, 10, 101) == 900
    assert compute_copied_bytes(samples, 10, 99) == 895


def test_phases_are_timed_from_the_fault_and_usage_is_a_rate(tmp_path):
    write_records(tmp_path)
    for time, event in ((5, "copy"), (11, "server_down"), (19.5, "copy"), (25, "copy")):
        append_record(tmp_path, "event", time=time, event=event, volume_id=VOLUME_ID, server="lost")
    for time in range(31):
        append_record(tmp_path, "usage", server="kept", time=time, user=max(0, time - 10) / 4,
                      nice=0, system=time / 4, irq=0, softirq=0, sent_bytes=7 * time)
    report = create_phase_report(tmp_path, FAULTS["loss"])
    assert report["detection"]["last"] == 1
    assert {name: times["last"] for name, times in report["sources"].items()} == {
        "failover": None, "copy granted": 1.5, "cutover": 9.5, "writes resume": 10}
    assert report["usage_before"] == {"computing": 0.25, "sent_bytes": 7}
    assert report["usage_until_90%"] == {"computing": 0.5, "sent_bytes": 7}
    assert report["volume_seconds_until_90%"] == {"budget": 1, "active": 2}
