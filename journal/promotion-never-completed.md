# A promotion never completed

**Found by** the simulator, in 5 of 125,000 seeds. The volume could then be neither attached nor detached.

**Causes.** In some seeds the promoted server was down or slow, and the controller failed over to the mirror, which has the old history. The promoted server applies a promotion only in its own epoch, so it became stale too.
In the others, the primary listed a copy that it had set aside, and the controller took any listed copy for the sign that the promotion was not applied.

**Fix.** A pair does not swap its roles in the epoch of a pending promotion. A set-aside copy does not delay the confirmation.

**Cost.** None: the mirror could not have served.

**Tests.** `PromotionTest.PairDoesNotFailOverBeforeItsPrimaryHasAppliedThePromotion` and `PromotionTest.CopyThatThePrimaryHasSetAsideDoesNotDelayThePromotion`. The five seeds pass with the fix.
