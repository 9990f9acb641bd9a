# A loss of etcd undid an attach, and the guest hung

**Found by** a tester of the documented limits. The simulator had an exception that avoided it.

**How it showed.** An attach succeeded while both members were down, and etcd was lost. The rebuilt volume was detached, and the guest's write
neither completed nor failed. The start of a live migration was lost likewise with its only storing member.

**Cause.** The call returned on etcd's commit alone. The controller answered a client with a higher attachment number than the record's with "retry", for ever.

**Fix.** An attach returns once two servers have stored it, with [hints](etcd-loss-undid-a-fence.md) in place of members that are away. If no member
has it, one must have stopped: two members that are only cut off would confirm their old config to a rebuild that the holders are late for. A client with an
unknown attachment is refused once the rebuild is accepted and the members have registered.

That refusal was at first too wide, as the simulator showed once it lost etcd during calls. The source of a migration had seen the number of a pending
handover, which the loss undid, and was refused although it still was the holder. A client with a valid secret now makes the controller raise the record's number above its own.

**Rejected.** Raising the attachment number in every rebuilt record also ends the hang, but voids the stored detach by which a restarted replica is verified, and
fails the writes that a holder has in flight.

**Cost.** Every attach waits for a flush on both members, and for up to a lease term if one has just failed. With only one server up it is `pending`.

**Tests.** `HintTest.AttachThatNoMemberHasSeenOutlivesEtcd`, `HintTest.ClientOfALostAttachGetsAnError`,
`HintTest.SourceThatHasSeenALostHandoverKeepsItsAttachment`, `test_attach_that_no_member_has_seen_outlives_etcd`. The
simulator now loses etcd during attaches, detaches, migrations and deletions.
