# A crash undid a promotion, and left the promoted copy stale

The simulator's seed 3221705 at ff4ca1d8 failed with `stuck_tenant`. A promotion stayed pending, and the volume could not be attached.

**Cause.** The promoted server had a slow disk. It began its copy and sealed the epoch before the promotion was durable. The target failed, so the
server proposed the next epoch, and then lost power. A replica applies a promotion only in the promotion's own epoch, so after the restart it was stale.
No data was lost, and an operator could repeat the promotion.

**Fix.** In the epoch of a promotion, a source gives up its seal only after a flush. A cutover already waited for one, and the controller commits no failover in that epoch while the promotion is pending.

**Cost.** That proposal waits for one flush.

**Tests.** `FormerMemberTest.PromotionSurvivesAFailedCopyAndACrashBeforeItsFlush` fails without the fix.
`FormerMemberTest.PromotedCopyGivesUpItsSealAfterTheFlush` shows that the wait ends.
