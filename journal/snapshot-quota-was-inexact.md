# The charge for snapshots was wrong in four ways

**Found by** testers of snapshots and of the control plane.

| Symptom | Cause | Fix |
|---|---|---|
| A deleted volume's snapshots were charged until its purge | The sum did not look at the deletion | They are left out, and an undelete needs the quota for them |
| Trimmed chunks were charged | A trimmed chunk keeps a row for its version, and the charge counted rows | Each layer counts its rows without data, in memory |
| A move doubled the charge | A fetched snapshot starts as a copy of the head and gets rows on top, and both were counted | A row counts only if it is the top row of a snapshot. A member reports no charge while it has a partial snapshot |
| After an undelete a snapshot passed the quota | The controller dropped the stored bytes, and an idle primary does not report them again | It keeps them while the volume can be restored |

**Options not taken for the move.** The lower of the two members' figures is doubled again once both have moved. A bound from each snapshot's count of chunks is exact only for one snapshot.

**Cost.** The store keeps a count for each chunk with a covered row. After a restart or a change of the snapshots, the background pass corrects those counts, and the charge is inexact until then. The snapshots of a clone are still charged more after a move, because the copy stores what they had shared with the origin.

**Tests.** `test_snapshot_quota.py`, `SnapshotTest.ChunksWithoutDataAreNotHeld` and `SnapshotTest.FetchedSnapshotHoldsEachChunkOnce`.
