# A loss of etcd undid a create that had succeeded

**Found by** a review of the simulator, which postponed every loss of etcd until no create or resize was in flight and a member had stored each new pair.

**How it showed.** In a unit test, a create returned although no member of one segment had stored it. A loss of etcd then leaves the volume without that segment for ever.
With the fix disabled and the exception removed, 2,000 seeds of etcd faults did not reach this.

**Cause.** A create returned once etcd had committed it. Members that had just failed or were cut off never stored it.

**Fix.** A create waits like an [attach](etcd-loss-undid-an-attach.md), for every segment. One member must have answered, because a rebuild drops a pair of which no member
has a replica. The simulator now loses etcd during creates and resizes too. Its operator deletes a volume whose create had not returned.

That found two more bugs, each in 1 of 3,000 seeds that also replace disks.

- One member had died before it heard of the create, and the other lost its disk. The rebuild had the hint, but took the missing replica for a deletion and dropped the
  volume. It now waits for `rebuild accept-volume`, and the surviving member then creates an empty replica. It is not accepted by itself, because the hint may be outdated.
- A pending resize had added a segment, whose only replica went back with its disk. After a rebuild no member may create a replica, so the segment was unusable, and
  blocked the resize and every detach. A segment beyond its volume's size has no data, so its members now may.

**Cost.** A create waits for one flush on its members. It is `pending` while both members of a pair are away.

**Tests.** `HintTest.CreateWaitsUntilAMemberOfEachSegmentHasStoredIt`, `HintTest.CreateOutlivesEtcdAndTheOnlyMemberThatStoredIt`,
`HintTest.RebuildLetsTheMembersCreateASegmentThatAPendingResizeAdds`, and the simulator's faults `etcd_loss` and `late_servers`.
