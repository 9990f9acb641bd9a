"""A short run of the checker, and controls that show that each of its checks can fail."""

import dataclasses
import itertools
import os
import pickle
import random
from pathlib import Path

import pytest

from independent.checks import (
    check_copy_rate, check_fencing, check_io_errors, check_linearizability, check_record,
    check_two_live_copies)
from independent.commit_observer import append_sample
from independent.layout import BLOCK_LAYOUT, BLOCK_SIZE, UNALIGNED_LAYOUT
from independent.linearizability import find_cell_violation
from independent.plaintext import list_plaintext_files
from independent.record import (
    ABANDONED, CORRUPT_VALUE, DISCONNECTED, ZERO_VALUE, ApiCall, BudgetPeriod, Comparison,
    CounterSample, Fence, Interval, KeptCopy, Kind, Membership, Migration, Operation, Outcome,
    Record, Rejection, ServicePeriod, VolumeHistory)
from independent.runner import RunOptions, run_episodes
from independent.schedule_faults import list_early_deletions
from independent.write_log import Update, find_longest_prefix, is_consistent_cut

REPOSITORY = Path(__file__).resolve().parents[2]
PROGRAM = REPOSITORY / os.environ.get("BULKHEAD_BUILD_DIRECTORY", "build") / "bin" / "bulkhead"
RELEASED_PROGRAMS = sorted(PROGRAM.parents[1].glob("releases/*/bulkhead"))
EPISODE_NAMES = ["budget", "crash", "fencing", "empty_disk", "life_cycle", "old_disk", "outage",
                 "departed_writer"]


def get_successes(history, kind):
    return [operation for operation in history.operations
            if operation.kind == kind and operation.error is None]


def find_overwritten_read(record):
    """Returns a read of cell 0, and a write to it that ended before the returned one began."""
    history = next(iter(record.volumes.values()))
    writes = {write.values[0]: write for write in get_successes(history, Kind.WRITE)
              if write.first_cell == 0}
    oldest = min(writes.values(), key=lambda write: write.end)
    return next((read, oldest) for read in get_successes(history, Kind.READ)
                if read.first_cell == 0 and read.values[0] in writes
                and oldest.end < writes[read.values[0]].start
                and writes[read.values[0]].end < read.start)


def make_read_stale(record):
    read, oldest_write = find_overwritten_read(record)
    read.values[0] = oldest_write.values[0]


def make_read_corrupt(record):
    find_overwritten_read(record)[0].values[0] = CORRUPT_VALUE


def fail_read(record):
    find_overwritten_read(record)[0].error = "EIO"


def acknowledge_stalled_write(record):
    """Acknowledges a write of the first episode, in which the budget was 0 and a member down."""
    downtime = record.downtimes[0]
    write = next(write for write in get_successes(next(iter(record.volumes.values())), Kind.WRITE)
                 if write.start > downtime.start)
    write.end = write.start + 0.001


def answer_fenced_client(record):
    history = next(history for history in record.volumes.values() if history.fences)
    last_read = max(get_successes(history, Kind.READ), key=lambda read: read.start)
    last_read.attachment = history.fences[0].attachment


def copy_at_zero_budget(record):
    record.budget_periods[0].samples[-1].copied_bytes += 1


def exceed_budget(record):
    period = record.budget_periods[1]
    for sample in period.samples:
        sample.copied_bytes = int(1.5 * period.bytes_per_second * sample.end)


@pytest.mark.exclusive
def test_promises_hold_under_faults(tmp_path):
    options = RunOptions(PROGRAM, tmp_path / "cluster", seed=1, requests_per_second=150)
    record = run_episodes(options, EPISODE_NAMES)
    assert check_record(record) == {}
    assert record.healthy_zone_calls

    serialized_record = pickle.dumps(record)
    for falsify, check in (
            (make_read_stale, check_linearizability), (make_read_corrupt, check_linearizability),
            (fail_read, check_io_errors), (acknowledge_stalled_write, check_two_live_copies),
            (answer_fenced_client, check_fencing), (copy_at_zero_budget, check_copy_rate),
            (exceed_budget, check_copy_rate)):
        falsified_record = pickle.loads(serialized_record)
        falsify(falsified_record)
        assert any(check(falsified_record)), falsify.__name__


def test_promises_hold_for_segments(tmp_path):
    options = RunOptions(PROGRAM, tmp_path / "cluster", seed=1, zone_count=1,
                         requests_per_second=150, has_segments=True)
    record = run_episodes(options, ["snapshot", "undo", "fencing", "life_cycle", "empty_disk"])
    assert check_record(record) == {}


def test_promises_hold_for_migrations_and_snapshot_trees(tmp_path):
    options = RunOptions(PROGRAM, tmp_path / "cluster", seed=1, zone_count=1,
                         requests_per_second=100)
    record = run_episodes(options, ["migration", "tree_disk_loss"])
    assert check_record(record) == {}
    assert record.comparisons


def test_promises_hold_through_vhost_user_blk(tmp_path):
    options = RunOptions(PROGRAM, tmp_path / "cluster", seed=1, zone_count=1,
                         requests_per_second=100)
    assert check_record(run_episodes(options, ["vhost_user", "vhost_user_migration"])) == {}


@pytest.mark.parametrize("episode_name", ["schedule", pytest.param("csi", marks=pytest.mark.skipif(
    os.geteuid() != 0, reason="mount namespaces need root"))])
def test_promises_hold_for_scheduled_groups_and_csi_calls(tmp_path_factory, episode_name):
    directory = tmp_path_factory.mktemp("check")  # Short enough for a socket's path.
    options = RunOptions(PROGRAM, directory / "cluster", seed=1, zone_count=1,
                         requests_per_second=60)
    record = run_episodes(options, [episode_name])
    assert check_record(record) == {}
    assert record.outcomes and record.comparisons


def test_promises_hold_when_a_nearly_full_zone_loses_a_domain(tmp_path):
    options = RunOptions(PROGRAM, tmp_path / "cluster", seed=1, zone_count=1, server_count=6,
                         requests_per_second=60, has_domains=True)
    record = run_episodes(options, ["domain_loss"])
    assert check_record(record) == {}
    assert record.comparisons


# Without `make build-releases` the list is empty, and the test is skipped.
@pytest.mark.parametrize("previous_program", RELEASED_PROGRAMS,
                         ids=[path.parent.name for path in RELEASED_PROGRAMS])
def test_rolling_upgrade_keeps_the_promises(tmp_path, previous_program):
    options = RunOptions(PROGRAM, tmp_path / "cluster", seed=1, zone_count=1,
                         requests_per_second=150, previous_program=previous_program)
    assert check_record(run_episodes(options, ["departed_writer", "outage"])) == {}


def test_plaintext_search_finds_every_cell_in_a_sparse_file(tmp_path):
    (tmp_path / "ciphertext").write_bytes(random.Random(1).randbytes(16 * BLOCK_SIZE))
    for cell in range(200):
        with open(tmp_path / "disk", "wb") as disk:
            disk.seek(cell * BLOCK_SIZE)
            disk.write(BLOCK_LAYOUT.encode_cell(cell, cell + 1))
        assert list_plaintext_files(tmp_path) == [tmp_path / "disk"]


@pytest.mark.parametrize("image_values, expected_length", [
    ([1, 1, 1], 0), ([1, 2, 1], 0), ([2, 2, 1], 1), ([2, 2, ZERO_VALUE], 1),
    ([2, ZERO_VALUE, ZERO_VALUE], 2), ([3, ZERO_VALUE, ZERO_VALUE], 3),
    ([3, 2, 1], None), ([1, ZERO_VALUE, ZERO_VALUE], None), ([2, CORRUPT_VALUE, 1], None),
    ([1, 1], None)])
def test_prefix_check_accepts_only_the_states_of_a_crash(image_values, expected_length):
    updates = [Update(0, [2, 2]), Update(1, [ZERO_VALUE, ZERO_VALUE]), Update(0, [3])]
    assert find_longest_prefix([1, 1, 1], updates, image_values) == expected_length


@pytest.mark.parametrize("image_values, start, end, is_consistent", [
    ([1, 2], 4.5, 4.6, True), ([1, ZERO_VALUE], 3.5, 9, True), ([3, 2], 0, 5.5, True),
    ([1, ZERO_VALUE], 4.5, 9, False), ([3, 2], 0, 4.5, False), ([ZERO_VALUE, 2], 0, 9, False),
    ([3, ZERO_VALUE], 0, 9, False)])
def test_cut_check_requires_a_prefix_that_ends_during_the_call(
        image_values, start, end, is_consistent):
    updates = [Update(block, [value], submitted_at=2 * value - 1, acknowledged_at=2 * value)
               for value, block in ((1, 0), (2, 1), (3, 0))]
    assert is_consistent_cut(updates, image_values, start, end) == is_consistent


@pytest.mark.parametrize("listings, expected_names", [
    (["ab", "abc", "bc", "de"], ""), (["ab", "b"], "a"), (["abc", "ac"], "b"), (["ab", ""], "ab")])
def test_retention_check_requires_enough_newer_snapshots(listings, expected_names):
    assert list_early_deletions(list(map(list, listings)), keep_count=2) == list(expected_names)


def make_write(value, start, end, error=None, attachment=1):
    kind = Kind.ZERO if value == ZERO_VALUE else Kind.WRITE
    return Operation(kind, attachment, 0, [value], start, end, error)


def make_read(value, start, end, error=None, attachment=1):
    return Operation(Kind.READ, attachment, 0, [value], start, end, error)


def assign_to_destination(operation):
    return dataclasses.replace(operation, is_destination=True)


def make_record(*operations, memberships=(), fences=(), periods=(), migrations=(), **fields):
    history = VolumeHistory(8, list(operations), list(memberships), list(fences), list(periods),
                            list(migrations))
    return Record(volumes={"volume": history}, **fields)


AGENT_RESTART = [Interval("agent-1", 0, 2)]
MEMBERS = ("a-server-1", "a-server-2")
MIGRATION = Migration(1, is_source_writing=True, handover_start=1, hand_back_start=5, end=6)
CONTROLS = {
    "lost_write": ("linearizability", make_record(make_write(1, 0, 1), make_read(0, 2, 3))),
    "lost_zeroing": ("linearizability", make_record(
        make_write(1, 0, 1), make_write(0, 2, 3), make_read(1, 4, 5))),
    "read_goes_back": ("linearizability", make_record(
        make_write(1, 0, 1), make_write(2, 2, 9), make_read(2, 3, 4), make_read(1, 5, 6))),
    "snapshot_lacks_an_earlier_write": ("linearizability", make_record(
        make_write(1, 1, 2), Operation(Kind.WRITE, 1, 1, [2], 3, 4),
        Operation(Kind.READ, 1, 0, [0, 2], 0, 5, is_snapshot=True))),
    "snapshot_lacks_a_concurrent_write": (None, make_record(
        make_write(1, 1, 3.5), Operation(Kind.WRITE, 1, 1, [2], 3, 4),
        Operation(Kind.READ, 1, 0, [0, 2], 0, 5, is_snapshot=True))),
    "settled_write": (None, make_record(
        make_write(1, 0, 1, ABANDONED), make_read(1, 2, 3), make_read(1, 4, 5))),
    "dropped_write": (None, make_record(make_write(1, 0, 1, ABANDONED), make_read(0, 2, 3))),
    "late_write": ("linearizability", make_record(
        make_write(1, 0, 1, DISCONNECTED), make_read(0, 2, 3), make_read(1, 4, 5),
        disruptions=AGENT_RESTART)),
    "late_zeroing": ("linearizability", make_record(
        make_write(1, 0, 1), make_write(0, 2, 3, ABANDONED), make_read(1, 4, 5),
        make_read(0, 6, 7))),
    "late_write_after_overwrite": ("linearizability", make_record(
        make_write(1, 0, 1, DISCONNECTED), make_write(2, 2, 3), make_read(1, 4, 5),
        disruptions=AGENT_RESTART)),
    "late_write_after_next_attachment": ("linearizability", make_record(
        make_write(1, 0, 9, "EPERM"), make_read(0, 2, 3, attachment=2),
        make_read(1, 4, 5, attachment=2), fences=[Fence(1, 1, 1.5)])),
    "torn_block": ("block_atomicity", make_record(*(
        dataclasses.replace(operation, values=values) for operation, values in (
            (make_write(1, 0, 1), [1, 1]), (make_write(2, 0, 1), [2, 2]),
            (make_read(1, 2, 3), [1, 2]))))),
    "one_copy_without_control_plane": ("two_live_copies", make_record(
        make_write(1, 3, 4), downtimes=[Interval("a-server-1", 2, 5)],
        memberships=[Membership(0, 1, 1, MEMBERS), Membership(6, 7, 2, MEMBERS)])),
    "epoch_goes_back": ("configurations", make_record(
        memberships=[Membership(0, 1, 2, MEMBERS), Membership(2, 3, 1, MEMBERS)])),
    "two_primaries_in_an_epoch": ("configurations", make_record(
        memberships=[Membership(0, 1, 1, MEMBERS), Membership(2, 3, 1, MEMBERS[::-1])])),
    "shared_rack": ("configurations", make_record(
        memberships=[Membership(0, 1, 1, MEMBERS)], racks=dict.fromkeys(MEMBERS, "rack"))),
    "read_waits_for_the_end_of_a_fault": ("availability", make_record(
        make_read(0, 1, 3), periods=[ServicePeriod(Kind.READ, 0, 2, "fault")])),
    "read_after_detach": ("fencing", make_record(
        make_read(0, 2, 3), fences=[Fence(1, 0, 1)])),
    "destination_reads_after_hand_back": ("fencing", make_record(
        assign_to_destination(make_read(0, 2, 3)), fences=[Fence(1, 0, 1, is_destination=True)])),
    "source_writes_after_handover": ("single_writer", make_record(
        assign_to_destination(make_write(1, 1, 2)), make_write(2, 3, 4), migrations=[MIGRATION])),
    "source_write_waits_for_hand_back": (None, make_record(
        assign_to_destination(make_write(1, 1, 2)), make_write(2, 3, 6), migrations=[MIGRATION])),
    "source_write_fails_at_handover": (None, make_record(
        make_write(1, 0, 2, "EIO"), migrations=[MIGRATION])),
    "source_write_fails_after_hand_back": ("io_errors", make_record(
        make_write(1, 7, 8, "EIO"), migrations=[MIGRATION])),
    "destination_write_fails": ("io_errors", make_record(
        assign_to_destination(make_write(1, 1, 2, "EIO")), migrations=[MIGRATION])),
    "wrong_block": ("contents", make_record(comparisons=[Comparison("clone", {3: (1, 2)})])),
    "unexplained_disconnection": ("io_errors", make_record(make_read(0, 0, 1, DISCONNECTED))),
    "burst_on_the_wire": ("wire_rate", make_record(wire_periods=[BudgetPeriod(100, [
        CounterSample(0, 0, 0), CounterSample(2, 2, 0), CounterSample(2.9, 2.9, 101)])])),
    "slow_call": ("api_latency", make_record(healthy_zone_calls=[ApiCall("show", 0, 0.3, True)])),
    "failed_call": ("api_latency", make_record(healthy_zone_calls=[ApiCall("show", 0, 0, False)])),
    "slow_call_in_a_sick_period": ("api_latency", make_record(
        healthy_zone_calls=[ApiCall("show", 0, 0, True)] * 200 + [ApiCall("show", 2, 3, True)],
        sick_periods=[Interval("a", 1, 4)])),
    "late_rejection": ("rejections", make_record(rejections=[Rejection(7, 503, "1")])),
    "no_retry_after": ("rejections", make_record(rejections=[Rejection(0, 503, None)])),
    "second_attachment": ("outcomes", make_record(outcomes=[Outcome("attach", 200, 409)])),
    "copy_kept_after_two_restarts": (None, make_record(
        kept_copies=[KeptCopy("volume", MEMBERS[0], "later_writes", set(MEMBERS), False)])),
    "copy_kept_after_one_restart": ("kept_copies", make_record(
        kept_copies=[KeptCopy("volume", MEMBERS[0], "later_writes", {MEMBERS[0]}, False)])),
    "copy_of_an_unexplained_history": ("kept_copies", make_record(
        kept_copies=[KeptCopy("volume", MEMBERS[0], "other_history", set(MEMBERS), False)])),
    "leaked_space": ("recovery", make_record(leaked_bytes=4096)),
    "crashed_process": ("recovery", make_record(unexpected_exits=["a-server-1"])),
    "timeout": ("recovery", make_record(abort_reason="timeout")),
}


@pytest.mark.parametrize("first_cell, is_violation", [(0, False), (7, True), (8, True)])
def test_two_live_copies_are_required_of_each_written_segment(first_cell, is_violation):
    record = make_record(
        Operation(Kind.WRITE, 1, first_cell, [1, 1], 3, 4), downtimes=[Interval(MEMBERS[0], 2, 6)],
        memberships=[Membership(4.5, 5, 1, ("a-server-3", "a-server-4"), 0),
                     Membership(4.5, 5, 1, MEMBERS, 1)])
    record.volumes["volume"].cells_per_segment = 8
    assert list(check_record(record)) == ["two_live_copies"] * is_violation


@pytest.mark.parametrize("last_named_at, is_violation", [(5.0, False), (5.1, True)])
def test_replaced_primary_may_be_named_for_a_lease_term(last_named_at, is_violation):
    record = make_record(
        make_write(1, 3, 4), downtimes=[Interval(MEMBERS[0], 0, 9)],
        memberships=[Membership(last_named_at, 5.2, 1, MEMBERS),
                     Membership(5.3, 5.4, 2, (MEMBERS[1], "a-server-3"))])
    assert list(check_record(record)) == ["two_live_copies"] * is_violation


@pytest.mark.parametrize("last_sampled_at, is_violation", [(3.999, False), (4.001, True)])
def test_write_just_before_the_commit_of_a_replacement_is_a_violation(
        last_sampled_at, is_violation):
    replacement = Membership(4.01, 4.02, 2, (MEMBERS[1], "a-server-3"))
    record = make_record(make_write(1, 3, 4), downtimes=[Interval(MEMBERS[0], 0, 9)],
                         memberships=[Membership(4.9, 5, 1, MEMBERS),
                                      dataclasses.replace(replacement, start=5.1, end=5.2)])
    samples = record.volumes["volume"].commits[0] = []
    for index in reversed(range(500)):
        start = last_sampled_at - 0.005 * index
        append_sample(samples, Membership(start, start + 0.001, 1, MEMBERS))
    append_sample(samples, replacement)
    assert len(samples) < 50
    assert list(check_record(record)) == ["two_live_copies"] * is_violation


@pytest.mark.parametrize("name", CONTROLS)
def test_control_fails_only_its_check(name):
    expected_check, record = CONTROLS[name]
    assert list(check_record(record)) == ([expected_check] if expected_check else [])


def test_any_changed_byte_is_detected():
    values = [5, ZERO_VALUE, 6]
    data = UNALIGNED_LAYOUT.encode_cells(5, values)
    assert UNALIGNED_LAYOUT.decode_cells(5, 3, data) == values
    for index in range(len(data)):
        changed_data = data[:index] + bytes([data[index] ^ 1]) + data[index + 1:]
        assert CORRUPT_VALUE in UNALIGNED_LAYOUT.decode_cells(5, 3, changed_data)


def is_legal_order(operations):
    value = ZERO_VALUE
    for operation in operations:
        if operation.kind == Kind.READ and operation.values[0] != value:
            return False
        value = operation.values[0]
    return all(first.start < last.end for first, last in itertools.combinations(operations, 2))


def test_register_check_agrees_with_exhaustive_search():
    """It is exact without zeroing, and never rejects a linearizable history with it."""
    generator = random.Random(1)
    for _ in range(2000):
        written_values = generator.choice(([1, 2], [1, 2, 3], [1, 2, ZERO_VALUE]))
        operations = []
        for index in range(5):
            start = generator.random()
            end = start + generator.random() / 2
            operations.append(
                make_write(written_values[index], start, end) if index < len(written_values)
                else make_read(generator.choice([ZERO_VALUE, *written_values]), start, end))
        operations.sort(key=lambda operation: operation.start)
        is_accepted = find_cell_violation(0, operations) is None
        if any(map(is_legal_order, itertools.permutations(operations))):
            assert is_accepted, operations
        elif ZERO_VALUE not in written_values:
            assert not is_accepted, operations
