# Deleted snapshots with clones use up a volume's snapshots

**Found by** three testers. After 255 rounds of snapshot, clone and delete, a volume without snapshots refused the next with a lack of space.

**Cause.** A layer has one bit for each of 256 images, and a deleted snapshot keeps its bit while a clone reads it.

**Partly fixed.** The refusal has its own reason, and the error names the cause and the remedies: purge the clones of a deleted snapshot, or move the volume. The limit remains.

**Options considered.** More bits change the disk format and only move the limit. Continuing the volume in a new lineage that is a clone of the old one works only without live snapshots, and ends at the limit of 16 clones in a chain. An automatic move needs a third server, and stores the volume again.

**Test.** `test_deleted_snapshots_with_clones_leave_room_for_a_snapshot` is an expected failure, and accepts only the new error.
