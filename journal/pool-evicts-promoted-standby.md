# The pool evicted the standby that was being promoted

**Found by** a tester of the core, on disks with 16 shards.

**How it showed.** A caught-up standby asked the pool for its reservation and was itself evicted, so the writer waited for a whole copy.

**Cause.** Every shard evicted for any request. A shard also evicted a standby whose rows exceeded its share of the free space, whatever the other shards held.

**Fix.** The pool evicts in one order ([the last copy](pool-evicts-last-copy.md)). A standby's rows count as committed and evictable, so they follow that order too.
A standby that has asked for its reservation ranks as a candidate for 5 s, and the pool evicts no candidate.

**Cost.** Another request for the same space waits or is refused while the standby ranks as a candidate.

**Tests.** `SpacePoolTest.RequestEvictsACacheBeforeAnotherShardsStandby`.
