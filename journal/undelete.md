# When a deleted volume may be purged

A purge cannot be undone, so it needs positive evidence, like any other deletion. The first version guessed twice.

**The clock.** Expiry ignored a forward step within one term. With wall-clock steps, 3 of 1,500 simulator seeds still purged a volume seconds after
its delete. A step back before the delete, or a new leader with another clock, was enough. Counting 24 hours of one leader's monotonic time would
keep a tenant's data for ever in a zone whose leader changes daily. The deletion time now ignores steps too, and a new leader waits 15 minutes.
A clock that stays wrong for longer still shortens the period.

**Space.** When placement said `no_space` and the records showed room, the controller assumed hidden use, and purged the oldest volumes.
Placement says the same when its targets flap or do not report, so zones that were 11% and 17% full lost volumes. A guard on the largest
possible pair missed the second case. Placement now reports each node's free bytes, and the guess is gone. The first attempt used the last
periodic poll, and refused 5 of 9 creates that followed a snapshot's growth at once. A refused create now asks again.

**Labels.** The largest labels made a config exceed what a replica's record holds, so servers ignored it, and the volume could not be
attached. Keeping labels only in etcd would lose them in a rebuild. They now do not count against that limit, and a record omits them in the rare
case that they do not fit.
