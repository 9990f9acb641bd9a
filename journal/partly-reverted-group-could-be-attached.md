# A partly reverted group could be attached

**Found by** reading. If one volume's revert failed, or the controller failed between two commits, only the manual kept a tenant from attaching the mixture.

**Fix.** A segmented volume already had a mark for this state, which refuses an attach until a revert completes or the snapshot is deleted. A group's revert now commits
that mark on all volumes before any reverts. Each clears its own, so every volume that can be attached has reverted. It needs feature level 5, because 0.5.0 clears the mark only with segments.

Comparing the volumes' last reverts at an attach would have saved the commits, but blocks wrongly when groups overlap.

An independent tester found that a change during the marks' commit made the call fail with 412 and leave them. The revisions are now checked only before the marks.

**Cost.** One more commit for each volume. A revert that is refused on every volume also leaves them marked.

**Test.** `SnapshotGroupTest.VolumeThatHasNotFollowedTheRevertCannotBeAttached`.
