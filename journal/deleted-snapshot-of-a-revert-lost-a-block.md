# Deleting a revert's snapshot loses a block that a former member held

This bug is open.

**Found by** a tester of [an earlier fix](repair-undid-a-revert.md), on real processes, in 4 of 4 runs. It did not occur in 2 runs without the deletion.

**How it shows.** A block of a snapshot has undetected bit rot on the primary, and the mirror crashes between a revert's check and its record. A re-mirror completes the revert, and the tenant deletes the snapshot
before the old mirror returns. That block of the volume cannot be repaired, so its reads wait and then fail until it is overwritten. No read returns wrong data.

**Cause.** The former member has the block only in that snapshot. `SnapshotManager::apply_plan` deletes the snapshot although the replica is kept for missing blocks.

**Why it is open.** It was found too late for a fix to be tested, and none was attempted. The former member would have to keep a deleted snapshot until its release, without serving it or reporting it to a rebuild of etcd.

**Test.** `StrandedRevertTest.DeletionOfTheSnapshotIsExpectedToLoseTheBadBlock` is the expected failure.
