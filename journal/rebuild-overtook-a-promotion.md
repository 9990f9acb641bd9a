# A promotion that a rebuild overtook stayed pending, with a wrong remedy

**Found by** the simulator, in a few seeds. A detach never ended, and its error said to start one of two servers that were both running.

**Cause.** The promoted server had not stored the promotion when etcd was lost. A server applies one only in the promotion's own epoch, and the rebuild had moved the pair to a later one. The simulated operator never repeated a promotion that had not succeeded.

**Fix.** The errors refer to the promotion that `volume explain` prints, and the simulated operator repeats its promotion in that state after a loss of etcd. The first advice, to repeat the same command, failed for a tester once the old members had returned and released that copy. Applying the promotion in any later epoch was rejected: the config does not name the promoted copy, so
a later primary with an old disk would promote its own outdated copy.

**Cost.** The volume waits for the operator, whose first call had failed.

**Test.** `PromotionTest.CallsBehindAPromotionThatWasNotAppliedNameItsRepetition`.
