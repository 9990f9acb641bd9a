"""One function per promise. Each yields a description of every violation in a record."""

import bisect
import itertools
import math
from collections.abc import Iterator

from independent.linearizability import find_register_violations, find_torn_blocks
from independent.record import (
    ABANDONED, DEVICE_ERROR, DISCONNECTED, UPDATE_KINDS, ApiCall, Interval, Kind, Membership,
    Operation, Record, VolumeHistory)

API_LATENCY_LIMIT_SECONDS = 0.2
RECOVERY_TIMEOUT_SECONDS = 90.0
# `copied_bytes_total` trails the traffic by the servers' reporting interval.
COUNTER_DELAY_SECONDS = 1.0
# The term of a lease and its allowance for clock drift.
LEASE_SECONDS = 1.01
# A call's default deadline of 5 s, and a margin.
REJECTION_LIMIT_SECONDS = 6.0
REPORTED_VIOLATION_LIMIT = 5


def check_linearizability(record: Record) -> Iterator[str]:
    for volume_id, history in record.volumes.items():
        for violation in find_register_violations(history):
            yield f"{volume_id} {violation}"


def check_block_atomicity(record: Record) -> Iterator[str]:
    for volume_id, history in record.volumes.items():
        for violation in find_torn_blocks(history):
            yield f"{volume_id}: {violation}"


def is_member_throughout(downtime: Interval, update: Operation, memberships: list[Membership],
                         lag_seconds: float) -> bool:
    """Whether the samples prove that the stopped server was a member during `update`.

    A sample may name a primary for `lag_seconds` after the commit of its replacement.
    """
    after_index = bisect.bisect_right(memberships, update.end, key=lambda sample: sample.start)
    if after_index == len(memberships):
        return False
    after = next((sample for sample in memberships[after_index:]
                  if sample.members[0] != downtime.process
                  or sample.start > update.end + lag_seconds), memberships[after_index])
    if downtime.process not in after.members:
        return False
    if after.end < downtime.end:
        return True  # A server that does not run cannot receive the update in a copy.
    before_count = bisect.bisect_left(memberships, update.start, key=lambda sample: sample.end)
    if before_count == 0:
        return False
    before = memberships[before_count - 1]
    return downtime.process in before.members and after.epoch - before.epoch <= 1


def check_two_live_copies(record: Record) -> Iterator[str]:
    """etcd's samples have no lag. The API's cover a rebuild, in which etcd's prove nothing."""
    for volume_id, history in record.volumes.items():
        updates = sorted((update for update in history.operations if update.is_acknowledged_update),
                         key=lambda update: update.start)
        starts = [update.start for update in updates]
        sources = ((history.commits, 0.0), (history.group_memberships(), LEASE_SECONDS))
        for downtime in record.downtimes:
            first_index = bisect.bisect(starts, downtime.start)
            for update in updates[first_index:bisect.bisect(starts, downtime.end)]:
                if update.end < downtime.end and any(
                        is_member_throughout(downtime, update, samples.get(index, []), lag_seconds)
                        for samples, lag_seconds in sources
                        for index in history.list_segment_indexes(update)):
                    yield (f"{volume_id}: the {update.kind.value} at {update.start:.4f} was "
                           f"acknowledged during {downtime}")


def check_configurations(record: Record) -> Iterator[str]:
    for volume_id, history in record.volumes.items():
        for sample in history.memberships:
            if len({record.racks.get(name, name) for name in sample.members}) != 2:
                yield f"{volume_id}: both replicas are in one rack in {sample}"
        for before, after in itertools.chain.from_iterable(
                itertools.pairwise(samples) for samples in history.group_memberships().values()):
            is_ordered = after.epoch > before.epoch or (
                after.epoch == before.epoch and after.members == before.members)
            # A rebuild cannot restore a configuration that only etcd had.
            if not is_ordered and not any(
                    before.start < loss_time < after.end for loss_time in record.etcd_loss_times):
                yield f"{volume_id}: {after} follows {before}"


def check_availability(record: Record) -> Iterator[str]:
    for volume_id, history in record.volumes.items():
        for period in history.service_periods:
            if not any(operation.kind == period.kind and operation.error is None
                       and period.start < operation.start and operation.end < period.end
                       for operation in history.operations):
                yield f"{volume_id}: no request succeeded in {period}"


def check_fencing(record: Record) -> Iterator[str]:
    for volume_id, history in record.volumes.items():
        successes = [operation for operation in history.operations
                     if operation.error is None and operation.kind != Kind.FLUSH]
        for fence in history.fences:
            for operation in successes:
                if fence.covers_operation(operation) and operation.start > fence.end:
                    yield (f"{volume_id}: the {operation.kind.value} at {operation.start:.4f} "
                           f"succeeded after {fence}")


def check_single_writer(record: Record) -> Iterator[str]:
    """The source writes nothing between the destination's first write and a hand-back."""
    for volume_id, history in record.volumes.items():
        for migration in history.migrations:
            updates = [update for update in history.operations if update.is_acknowledged_update
                       and update.attachment == migration.attachment]
            handover_end = min((update.end for update in updates if update.is_destination),
                               default=math.inf)
            for update in updates:
                if (not update.is_destination and handover_end < update.start
                        and update.end < migration.hand_back_start):
                    yield (f"{volume_id}: the source's {update.kind.value} at {update.start:.4f} "
                           f"succeeded after the handover at {handover_end:.4f}")


def overlaps_disruption(record: Record, role: str, start: float, end: float) -> bool:
    return any(disruption.process.startswith(role)
               and disruption.start < end and start < disruption.end
               for disruption in record.disruptions)


def is_error_documented(record: Record, history: VolumeHistory, operation: Operation) -> bool:
    if operation.error == ABANDONED:
        return True
    if operation.error == "EIO":  # A write of a migration's source that the handover overtook.
        return operation.kind in UPDATE_KINDS and not operation.is_destination and any(
            migration.attachment == operation.attachment and migration.is_source_writing
            and migration.handover_start < operation.end and operation.start < migration.end
            for migration in history.migrations)
    if any(fence.covers_operation(operation) and fence.start < operation.end
           for fence in history.fences):
        return operation.error in ("EPERM", DEVICE_ERROR, DISCONNECTED)
    # A client notices a closed connection only when it is next scheduled.
    return operation.error == DISCONNECTED and overlaps_disruption(
        record, "agent", operation.start - 1.0, operation.end)


def check_io_errors(record: Record) -> Iterator[str]:
    for volume_id, history in record.volumes.items():
        for operation in history.operations:
            if operation.error and not is_error_documented(record, history, operation):
                yield (f"{volume_id}: the {operation.kind.value} of cell {operation.first_cell} at "
                       f"{operation.start:.4f} ended with {operation.error} at {operation.end:.4f}")


def check_copy_rate(record: Record) -> Iterator[str]:
    for period in record.budget_periods:
        for first, last in itertools.combinations(period.samples, 2):
            seconds = last.end - first.start
            copied_bytes = last.copied_bytes - first.copied_bytes
            if copied_bytes > period.bytes_per_second * (seconds + COUNTER_DELAY_SECONDS):
                yield (f"{copied_bytes} bytes were copied in the {seconds:.2f} s from "
                       f"{first.start:.4f}, at a limit of {period.bytes_per_second} bytes/s")
                break


def check_wire_rate(record: Record) -> Iterator[str]:
    for period in record.wire_periods:
        for first, last in itertools.combinations(period.samples, 2):
            seconds = math.ceil(last.end - first.start)
            sent_bytes = last.copied_bytes - first.copied_bytes
            if sent_bytes > period.bytes_per_second * seconds:
                yield (f"the recovery ports carried {sent_bytes} bytes within {seconds} s of "
                       f"{first.start:.4f}, at a budget of {period.bytes_per_second} bytes/s")
                break


def get_undisrupted_calls(record: Record) -> list[ApiCall]:
    return [call for call in record.healthy_zone_calls
            if not overlaps_disruption(record, "api", call.start, call.end)]


def get_sick_period_calls(record: Record) -> list[ApiCall]:
    return [call for call in record.healthy_zone_calls
            if any(period.start < call.start < period.end for period in record.sick_periods)]


def get_p99_seconds(calls: list[ApiCall]) -> float:
    latencies = sorted(call.end - call.start if call.is_successful else math.inf for call in calls)
    return latencies[math.ceil(len(latencies) * 0.99) - 1] if latencies else 0.0


def check_api_latency(record: Record, limit_seconds: float) -> Iterator[str]:
    for scope, calls in (("the run", get_undisrupted_calls(record)),
                         ("the sick periods", get_sick_period_calls(record))):
        if (p99_seconds := get_p99_seconds(calls)) > limit_seconds:
            yield f"the healthy zone's p99 in {scope} is {p99_seconds:.3f} s"


def check_rejections(record: Record) -> Iterator[str]:
    for rejection in record.rejections:
        if (rejection.status not in (429, 503) or rejection.retry_after not in ("1", "2", "3", "4")
                or rejection.seconds > REJECTION_LIMIT_SECONDS):
            yield f"a call to the sick zone ended with {rejection}"


def check_outcomes(record: Record) -> Iterator[str]:
    for outcome in record.outcomes:
        if outcome.actual != outcome.expected:
            yield f"{outcome.description}: got {outcome.actual}, expected {outcome.expected}"


def check_contents(record: Record) -> Iterator[str]:
    for comparison in record.comparisons:
        if comparison.differences:
            block, (actual, expected) = min(comparison.differences.items())
            yield (f"{comparison.description} differs in {len(comparison.differences)} blocks: "
                   f"block {block} has write {actual}, expected {expected}")


def check_kept_copies(record: Record) -> Iterator[str]:
    """Only the causes in docs/operating/former-members.md may leave a copy to an operator."""
    for copy in record.kept_copies:
        # A cutover lacks proof only if its source has restarted. An image may be of any age.
        may_lack_proof = copy.reason == "later_writes" and copy.restarted_servers - {copy.server}
        if not may_lack_proof and not copy.is_from_disk_image:
            yield f"no documented cause explains {copy}"


def check_recovery(record: Record) -> Iterator[str]:
    if record.abort_reason:
        yield f"the run was aborted: {record.abort_reason}"
    if record.leaked_bytes:
        yield f"provisioned space differs from two replicas by {record.leaked_bytes} bytes"
    for name in record.unexpected_exits:
        yield f"{name} exited without a fault"


def check_record(record: Record,
                 api_limit_seconds: float = API_LATENCY_LIMIT_SECONDS) -> dict[str, list[str]]:
    """Returns the first violations of each check that fails."""
    checks = {
        "linearizability": check_linearizability(record),
        "block_atomicity": check_block_atomicity(record),
        "two_live_copies": check_two_live_copies(record),
        "configurations": check_configurations(record),
        "availability": check_availability(record),
        "fencing": check_fencing(record),
        "single_writer": check_single_writer(record),
        "contents": check_contents(record),
        "io_errors": check_io_errors(record),
        "copy_rate": check_copy_rate(record),
        "wire_rate": check_wire_rate(record),
        "api_latency": check_api_latency(record, api_limit_seconds),
        "rejections": check_rejections(record),
        "outcomes": check_outcomes(record),
        "kept_copies": check_kept_copies(record),
        "recovery": check_recovery(record),
    }
    results = {name: list(itertools.islice(violations, REPORTED_VIOLATION_LIMIT))
               for name, violations in checks.items()}
    return {name: violations for name, violations in results.items() if violations}
