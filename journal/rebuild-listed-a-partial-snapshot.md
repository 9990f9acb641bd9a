# A rebuild listed a snapshot without one of its segments

**Found by** reading the rules for [segmented snapshots](segment-snapshots.md). Unit tests reproduce it; no simulator seed has.

**How it showed.** etcd was lost during the create of a segmented snapshot. The snapshot was listed afterwards, and stayed `unavailable`.

**Cause.** One segment's label lists the snapshot again. A former member's cut without a label is deleted, since it may belong to a failed attempt. If
that report came before the label's, the controller deleted the only cut of a segment and then listed the snapshot.

**Fix.** The rebuild decides from the first segment's config. If that still has the snapshot as pending, the create cannot have succeeded, because it waits
for both of those members, so the id is deleted whatever labels appear. Otherwise the summary shows that the snapshot was committed, and no cut of it is
deleted for the lack of a label.

**Rejected.** Hiding a snapshot that lacks a segment would also hide one whose create had succeeded and whose holders are only late. Waiting for all members'
reports before deleting a cut leaves the race open for a label that only a former member has.

**Cost.** A former member keeps its cut of a committed snapshot whose labels are all lost, until an operator discards that copy.

**Tests.** `InterruptedSegmentSnapshotTest`.
