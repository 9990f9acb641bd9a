# A blank volume waits for a promotion after a loss of etcd

The simulator's seeds 3176973, 3198048 and 3223018 at ff4ca1d8, and 4006753 at a draft of 899464fa, failed with `stuck_tenant`.

**Cause.** One member was away from the create of a volume or segment until after a loss of etcd. The other member's disk went back or was replaced.
A rebuild sets `were_replicas_created`, because a member without a replica may also have an old disk. The replica that the returning member creates is therefore suspect, and no member is usable.
The pair had never formed, so no write was acknowledged.

**Status.** The bug is open. The rebuild treats a pair as blank only if a hint has its first config and no server holds a replica.
In the three seeds with an old disk, a `volume promote` of the primary ended the wait. It was not tried in the seed with a new disk.

**Attempt.** I let the rebuild also take such a pair as blank if only one server holds a replica. The expected failure then passed. But a server that was cut off keeps its hint after the pair has formed.
If one member's disk then goes back to before the create, the reports are the same, and that member created an empty replica that counted as intact:
`OutdatedFirstHintDoesNotLetAnOldDiskCreateATrustedReplica` failed. A wait is better than zeros in place of data, so the change was dropped.

**Tests.** `HintTest.BlankVolumeIsExpectedToNeedAPromotionIfItsOnlyReplicaIsSuspect` is the expected failure.
