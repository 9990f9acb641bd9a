# A promotion that a rebuild overtook stayed pending, with a wrong remedy

**Found by** the simulator, in a few seeds. A detach never ended, and its error said to start one of two servers that were both running.

**Cause.** The promoted server had not stored the promotion when etcd was lost. A server applies one only in the promotion's own epoch, and the rebuild had moved the pair to a later one. The simulated operator never repeated a promotion that had not succeeded.

**Fix.** The errors refer to the promotion that `volume explain` prints, and the simulated operator repeats its promotion in that state after a loss of etcd. The first advice, to repeat the same command, failed for a tester once the old members had returned and released that copy. Applying the promotion in any later epoch was rejected: the config does not name the promoted copy, so
a later primary with an old disk would promote its own outdated copy.

**Cost.** The volume waits for the operator, whose first call had failed.

**Test.** `PromotionTest.CallsBehindAPromotionThatWasNotAppliedNameItsRepetition`.

## The same case destroyed a standby

**Found by** a tester, once standbys could be promoted. A kept copy survives a promotion that it cannot apply, as a stale member. A standby that a config names becomes a partial member, so the volume's last copy could not be listed, promoted or exported.

**Options.**

- The tester proposed to apply any promotion whose `history_id` is above the replica's epoch. That is the option rejected above, and would serve wrong data from an old disk.
- Naming the holder in the promotion's operation. It needs a new field, and a second rule beside the two that already keep a promotion in its own epoch.
- The rebuild moves the promotion along: if it is pending and the pair is still in its epoch, `history_id` becomes the new epoch. This was chosen. In that epoch the primary is the promoted copy, and no client has been attached.
  A holder that had applied the promotion applies it again, with the same data. No server needs a change.

**The same kind.** A second promotion made the holder of the pending one its mirror, which also turned a standby into a partial member. The mirror is now a member from before both promotions.

**Tests.** `PromotionTest.RebuildKeepsAPendingPromotionInItsOwnEpoch` and `SecondPromotionDoesNotMakeThePendingHolderAMember`. The simulator loses etcd between the commit of a standby's promotion and its arrival.
