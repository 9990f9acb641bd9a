# A recorded revert was dropped

**Found by** testers of snapshots, of field procedures and of the documented limits, and in a recorded load with faults.

## How it showed

With one server down, a revert answered that it "is recorded, and completes". After the re-mirror the volume attached with its old content.
With segments, some reverted and others did not, after a server failure or when one lacked space.

## Cause

The primary sequenced the revert right after the cutover, when the new mirror had not fetched the snapshot. The controller took every refusal
as final. Segments reverted independently, and nothing asked all of them first.

## Fix

A refusal is final only if no data has changed and the caller has not been told `pending`. That is known only in the memory of the leader that
committed the revert, so a new leader lets none fail. Otherwise the operation stays in the record, which blocks an attach, and the
controller repeats it under a new number. Other snapshots can now be deleted meanwhile, since they may hold the space.

From feature level 3, each attempt on segments starts with a check, in which a node adds up the space for all of its segments. A rebuild of etcd
takes the operation from segment 0, whose members may have missed a later attempt, so members that are past the record's number count as a refusal.

| Option | Why not |
|---|---|
| The primary waits instead of refusing | A lost snapshot would block the volume for ever. An attempt that may still be sequenced cannot be withdrawn, and a refused one can |
| No refusal is final | A revert that does not fit would lock a volume that its tenant could have kept using |
| The check sets space aside | It would not outlast a cutover or a restart, so the retries are needed anyway |

These options were compared by reasoning, and only the chosen one was built.

## Cost

A recorded revert keeps the volume detached until it completes or its snapshot is deleted. A revert of segments takes one more round through
their records. If other writes take the space between the check and the revert, it waits with some segments reverted.

## Tests

`RevertTest`, `ServerSnapshotTest.CheckOfARevertChangesNoData`, and `test_recorded_revert_completes_after_a_remirror`.
