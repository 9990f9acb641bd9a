# A deleted snapshot stayed readable

## How it showed

Four testers found that a snapshot's attachment kept reading after `volume delete` without `--purge`, and that `volume detach` could not
find it any more. The tester of the clients also read a deleted snapshot through a member that was cut off from the zone.

## Cause

Neither the controller nor the servers looked at a restorable deletion. The command resolved the volume before it looked at the
agent's exports. A member served a snapshot without any sign that it would have heard of a deletion, and the client asked the
controller only when both members refused.

## Fix

- A server refuses the snapshots of a restorably deleted volume, and the controller then ends the attachment. The server's refusal is not
  final, because it may have missed an undelete.
- A server's reply says whether it has a lease. The client uses a reply without one only if the other member has also answered that
  request, as both do in an outage of the controller.
- The agent asks the controller every 4 to 8 s about a snapshot that is being read, for a pair that is cut off together.
- `volume detach` matches the agent's exports by name if the volume is not found.

Requiring the lease alone was rejected: an outage of the controller would stop all readers of healthy snapshots. The first fix let a
server answer while it had a lease or was paired. The cut-off member still served the snapshot 20 s after its deletion, because being paired says nothing about the controller.

## Cost and limits

A snapshot with one live member is not read without a controller, like a degraded volume. A deletion waits until each member has it or has lost its lease,
which takes up to 1 s with a silent one. At first it waited only for the first segment's members, and a review showed that the others could serve for that second.

## Tests

`test_snapshot_attachments.py`, `SnapshotDeletionTest`, `BlockClientTest.SnapshotIsNotReadFromTheOnlyMemberThatHasLostTheController`,
`BlockClientTest.SnapshotIsReadThroughAnOutageOfTheController` and `BlockClientTest.SnapshotEndsAlthoughBothMembersHaveMissedItsDeletion`.

## The resulting rules

Once the deletion of the snapshot or its volume has succeeded, all of their reads fail. An attachment that has learned of the deletion stays ended after an
undelete, and any other reads the restored snapshot again. A member that has
lost the controller may have missed a deletion, so its answer counts only if the other member answers the same request. During an outage of the controller,
each read is therefore served twice. It waits for a controller if a member is down, has restarted during the outage or lacks the snapshot, or if a cutover is undecided.
The agent also asks the controller every 4 to 8 s whether a snapshot that is being read still exists.
