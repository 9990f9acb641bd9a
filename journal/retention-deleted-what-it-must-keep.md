# Retention deleted snapshots that it must keep

**Found by** independent testers, in two cases.

## A snapshot of a lost block displaced the intact one

A block was known to be bad on both members. The next scheduled snapshot shared it, was listed as `healthy` until a read or a probe found the block, and retention deleted the last snapshot in which the block was readable.

A cut now starts as damaged if its replica has any known bad block. The repair of snapshots then reads it, and clears the mark if the peer supplies every block. That costs one read of a snapshot that was cut while a block awaited its repair.
The test is `SharedBadBlockTest.SnapshotOfAKnownBadBlockIsNeverReportedAsIntact`.

## A repeated update lowered `keep_count` again

A schedule remembered one idempotency key, so the repetition of `keep_count = 1` undid a later `keep_count = 20`. A deletion forgot even that key, so a repeated create revived the schedule, and a repeated update changed its successor.

A schedule now remembers 17 keys, and a repetition whose effect no longer holds gets 409. From feature level 5 a deletion leaves a tombstone under the schedule's key, whose keys a successor inherits. No other record outlives a schedule.
A tenant keeps 32 tombstones. The test is `ScheduleTest.RepeatedCallsWithKeysUndoNoLaterChangeOrDeletion`.
