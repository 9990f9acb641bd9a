# A clone or resize with a reserved standby purged volumes and then failed

**Found by** a tester of the fixes for space: one refused clone purged 8 of 8 restorable volumes. The resize was found by looking for the same mistake.

**Cause.** The controller selected purges for two replicas, while placement requires room for three, and for a clone also a third rack.

**Fix.** `PurgeSelector::add_clone` selects the members and the standby together. For a resize, the standby's growth is added to what the zone must keep free, as in placement's check.

**Failed attempt.** The first test of the clone passed without the fix. It sent the request just after the third server had left maintenance, probably before the controller knew that.

**Cost.** A resize of several segments counts the growth of all their standbys, which can be more than placement requires.

**Tests.** `test_clone_whose_reserved_standby_cannot_fit_purges_nothing` and `test_resize_whose_reserved_standby_cannot_fit_purges_nothing` in `test_purges.py`.
