# The backoff for a deleted snapshot delayed the fetch of another

**Found by** the simulator, in a sweep of etcd losses, as `degraded_snapshot`.

**How it showed.** After a restore of etcd, a segment was re-mirrored while its volume was unconfirmed, so its plan still listed a deleted snapshot. Ten minutes after the
plan was corrected, the new member had not asked for the snapshot that did exist.

**Cause.** The retry timer and the failure count belong to the pair, and only a change of holders reset them. A fetch that fails while the plan lists nothing
missing is taken for a repair, whose delay grows to an hour. The rebuilt catalog was suspected first, but it was correct.

**Fix.** A plan with other snapshots resets both.

**Cost.** None.

**Test.** `ServerSnapshotTest.BackoffForASnapshotThatNobodyHoldsDelaysNoOther`.
