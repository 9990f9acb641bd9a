# The last copy of a snapshot was not guarded

**Found by** a tester of the operator's tools, who followed "Remove a server" in the manual while a new member fetched a snapshot.

## How it showed

`server drain` returned and `server remove` needed no `--force` for a server with a snapshot's only copy, and `status` showed nothing wrong.
There were two ways to get there. A former member had begun to receive a new copy, or both old members had crashed before the fetch ended.

## Cause

A server reported only whole copies as kept, and a new copy makes a former member's current data partial. The controller's guard for a server
that is down counted unavailable volumes, and a volume is healthy as soon as its current data has two copies. `check-stop` asked only
placement, which knows nothing of snapshots, and `discard-copy` looked only at the volume's health.

## Fix

- A server reports such a copy as `snapshots_only`. It cannot be promoted.
- The controller indexes the pairs of which a member lacks a snapshot, with the nodes that hold a better copy. A drain and a removal wait for
  those nodes. That also covers the moment between a cutover and the removed member's first report.
- A new leader has no report from a server that is down, so it refuses the removal of any such server while a snapshot is unavailable.
- `discard-copy` and `check-stop` refuse to give up the best copy that a running member or former member has.
- `status` counts the affected volumes, and `BulkheadSnapshotsUnavailable` fires.

`disk erase` needed no change, because it refuses a disk with any replica.

## Wrong guess

The first index passed on a real cluster and failed the unit tests. The volume table skips its indexes when no key has changed, and the
presence of snapshots was no key. An ordinary create also ends an operation, which hid that, but a snapshot listed after a loss of etcd does not.

## Cost

A drain or removal now waits for the fetch. One unavailable snapshot makes every removal in its zone need `--force` until it is deleted.
`check-stop` needs the controller as well as placement.

## Tests

`SnapshotHealthTest`, `LastSnapshotHolderTest.IsReportedAsKeptDuringAndAfterAnAbandonedCopy`, and
`test_last_holder_of_a_snapshot_is_neither_stopped_nor_removed`.
