# A standby that waited for its reservation aborted its server

**Found by** a tester of the core, also under a random load. After one server's failure, a second one aborted with "no replica was evicted".

**Cause.** An unreserved standby lives in rows that members have reserved, so the store requires that it can be evicted for a write. The fix of
[the evicted promotion](pool-evicts-promoted-standby.md) spared a standby for 5 s after it had asked for its reservation, also if it got none. A standby whose volume's rule
had just changed to `reserved` was spared in the same way.

**Fix.** For a member's write, the last victims are the candidates that have no reservation. The pool still spares them.

**Cost.** Such a write can evict a standby whose promotion waits for the pool.

**Tests.** `StandbySpaceTest.YieldsToAMembersWriteAfterItsPromotionHasFailed` and `YieldsToAMembersWriteIfItsRuleChangesToReserved`.
