# A loss of etcd undid a create that had succeeded

**Found by** a review of the simulator, which postponed every loss of etcd until no create or resize was in flight and a member had stored each new pair.

**How it showed.** Without that exception, a volume whose create had returned was missing after the rebuild, or lacked a segment for ever.

**Cause.** A create returned once etcd had committed it. Members that had just failed or were cut off never stored it.

**Fix.** A create waits like an [attach](etcd-loss-undid-an-attach.md), for every segment. One member must have answered, because a rebuild drops a pair of which no member
has a replica. The simulator now loses etcd during creates and resizes too. Its operator deletes a volume whose create had not returned.

**Cost.** A create waits for one flush on its members. It is `pending` while both members of a pair are away.

**Tests.** `HintTest.CreateWaitsUntilAMemberOfEachSegmentHasStoredIt`, and the simulator's faults `etcd_loss` and `late_servers`.
