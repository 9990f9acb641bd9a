# A blank volume waits for a promotion after a loss of etcd

The simulator's seeds 3176973, 3198048 and 3223018 at ff4ca1d8, and 4006753 at a draft of 899464fa, failed with `stuck_tenant`.

**Cause.** One member was away from the create of a volume or segment until after a loss of etcd. The other member's disk went back or was replaced.
A rebuild sets `were_replicas_created`, because a member without a replica may also have an old disk. The replica that the returning member creates is therefore suspect, and no member is usable.
The pair had never formed, so no write was acknowledged.

**Status.** The bug is open, and no fix has been tried. The rebuild treats a pair as blank only if a hint has its first config and no server holds a replica. A wider rule would
have to trust the history of a disk that has gone back. In the three seeds with an old disk, a `volume promote` of the primary ended the wait. It was not tried in the seed with a new disk.

**Tests.** `HintTest.BlankVolumeIsExpectedToNeedAPromotionIfItsOnlyReplicaIsSuspect` is the expected failure.
