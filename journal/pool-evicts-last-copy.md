# The pool evicted the last copy of an unavailable volume

**Found by** a tester of the core, on disks with 16 shards.

**How it showed.** A disk held cached copies of an unavailable and of a healthy volume. A create needed the space of one, and both were deleted.

**Cause.** The pool told every shard to evict, and each knew only the order of its own copies.

**Fix.** Each shard reports the rank of its next victim, and the pool lets only the lowest evict. That shard reports again before it evicts a second copy.
Two more mistakes of the kind came up while reading. A request was stored as a total quota, so evicting the requester's own cache raised it by
as much, and the next victim went too. And an allocation that could not fit evicted everything before it failed; it now keeps an unavailable volume's copy.

**Cost.** An eviction takes up to 50 ms more for each change of shard.

**Tests.** `SpacePoolTest.RequestEvictsOnlyTheLowestRankOfTheDisk` and `StandbySpaceTest.CopyOfAnUnavailableVolumeIsEvictedOnlyIfThatMakesRoom`.
