# Requests evicted standbys for space that they did not use

**Found by** an independent tester, and the rest of the kind by reading. A volume with a snapshot trimmed 160 MiB that it had never written. That deleted the last copy of an unavailable volume, on a disk that was 45% unused.

**Cause.** The store evicted until it had one unused row for each chunk of the range. Other callers also asked for a worst case or for a size, and only the copy of an unavailable volume was spared if the request could not fit anyway.
A revert, the staging of a clone's origin or a member that placement should not have admitted could thus delete every standby and every running copy of a shard, fail, and do so again at each retry.

**Fix.**

- The store counts the rows that a mutation creates (`Lineage::count_created_rows`). It does so only when the worst case does not fit.
- Each allocation states a `Demand` in both accounts. A thin member's is its size in provisioned space, and one credit in physical space.
- `SpaceManager::evict_for_allocation` evicts nothing unless all of its victims together make the demand fit. While provisioned space is lacking, it evicts only copies that hold some.
  That replaces three tests that callers made for themselves.

**What remains.** Each member judges a revert by its own disk. One member can therefore evict for a revert that fits there, and that its peer then refuses.

**Cost.** None for a write on a disk with unused rows.

**Tests.** `UnreservedReplicaTest.IsEvictedOnlyForTheRowsThatAMutationCreates`, `StandbySpaceTest.IsNotEvictedForAnAllocationThatExceedsThePhysicalSpace` and `StandbySpaceTest.IsNotEvictedForAMemberThatExceedsTheCapacity`.
