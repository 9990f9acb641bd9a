# A former member vouched for a deleted snapshot

**Found by** a tester of the clients. A volume was moved off a server. A partition then separated a compute host, one member and that former member from the
controllers. `snapshot delete` succeeded through the new member, and the host read the snapshot in 60 of 60 attempts over 30 s.

**Cause.** A reply without a lease counts if the other member has answered without one too, because [a deletion waits for a member](deleted-snapshot-stays-readable.md).
The client took any reply on its other connection for that, even a refusal from a server that had left the pair.

**Fix.** Only a reply that shows the snapshot counts, and only from a node that is a member in the client's config. That alone would not suffice, because a former
member can keep the snapshot and need not know that it was replaced. A server without a lease therefore names its epoch and both members before it answers, and the
client follows the later epoch. A server refuses if it knows that it is no member, or if it has no lease and has sealed its epoch for a cutover.

**Cost.** Without a controller, a snapshot is not read while one member has yet to fetch it or a cutover is undecided, and each reply takes one more small message.
A former member no longer serves the readers that still know it. Clients of earlier releases ignore the message.

**Tests.** `BlockClientTest.RefusalWithoutALeaseDoesNotVouchForTheOtherMembersSnapshot`, `BlockClientTest.FormerMemberThatStillServesASnapshotDoesNotVouchForIt`
and `ServerSnapshotTest.FormerMemberDoesNotServeTheSnapshotThatItKeeps`. `ServerSnapshotTest.SealedMemberServesItOnlyWithALease` covers the refusal during a cutover.
