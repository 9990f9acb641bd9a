# An audit did not read the snapshots

**Found by** reading, and then shown by a unit test.

**How it showed.** A former member returned to its pair by a delta, and kept its snapshot. A block of that snapshot was bad on it and on the source. The removed member, which had the block intact, was released.

**Cause.** No fetch reads a snapshot that both members hold, and the audit read only the head. Both members thus reported the snapshot as intact.

**Fix.** The audit goes on to the snapshots, as a scrub does. A damaged one holds back the release until it is repaired.

**Cost.** An audit also reads the blocks that only snapshots hold, so former members keep their space for longer.

**Test.** `AuditReadsTheSnapshotsBeforeAFormerMemberIsReleased`.
