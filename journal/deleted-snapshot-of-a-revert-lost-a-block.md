# Deleting a revert's snapshot loses a block that a former member held

**Found by** a tester of [an earlier fix](repair-undid-a-revert.md), on real processes, in 4 of 4 runs. It did not occur in 2 runs without the deletion.

**How it shows.** A block of a snapshot has undetected bit rot on the primary, and the mirror crashes between a revert's check and its record. A re-mirror completes the revert, and the tenant deletes the snapshot
before the old mirror returns. That block of the volume cannot be repaired, so its reads wait and then fail until it is overwritten. No read returns wrong data.

**Cause.** The former member has the block only in that snapshot. `SnapshotManager::apply_plan` deletes the snapshot although the replica is kept for missing blocks.

**Fix.** A member records the revert that its config asks for. If it is removed before it has applied that revert, it defers the deletion of that snapshot until both members
have answered that they lack no block. A former member serves no snapshot reads. The first version never deleted the snapshot, because the members' answer did not change the reason for keeping the copy, and so notified nobody.

**What remains.** If the new mirror fails too and the former member becomes the target of the re-mirror, it deletes the snapshot before a pair could repair the block. No fix was tried for that case.

**Cost.** Two fields of the replica's record, and the snapshot's space on the former member while a member is away or lacks a block.

**Tests.** `StrandedRevertTest.FormerMemberKeepsTheDeletedSnapshotUntilTheBadBlockIsRepaired` fails without the fix. `CopyToTheFormerMemberIsExpectedToLoseTheBlockOfTheDeletedSnapshot` is the expected failure.
