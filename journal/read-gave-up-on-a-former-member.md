# A read gave up on an absent former member

**Found by** a tester of the documented limits.

**How it showed.** A block was bad on the primary when its mirror failed, and the re-mirror copied an error marker. A read of the block failed with `EIO` after 10 minutes,
although the former mirror returned later with the block. `volume explain` named no server.

**Cause.** A member learns of a former member only from that server's polls. It could not tell a server that is away from one that is lost, and used a timeout.

**Fix.** The controller records in the volume's record whom each cutover removes. A read that has waited 10 minutes asks it, and fails only if each of those servers has answered,
is up without a copy, has a new disk or was removed. `volume explain` names the absent ones and the two remedies.

| Option | Why not |
|---|---|
| Record the removed member in the replica's history | Only the controller knows of a removal, so it must be asked anyway, and a replica's record has a tight size limit |
| Wait while any server of the zone is down | In a large zone, some server always is |
| Fail as soon as the controller knows of no holder | It does not know every holder, for example a complete copy whose cutover failed. The 10 minutes stay as a minimum |

**Cost.** Such a read waits without a limit until an operator acts, and also while no controller answers. A volume's record grows by 8 bytes for each removed member, which the next
cutover drops unless that server may still hold a copy.

**Second fix.** The list is empty for cutovers of an earlier release, and after a rebuild of etcd, so the timeout applied as before. The controller now also counts each absent
node that has not reported since a rebuild or has not been upgraded. One that has been back has reported its kept copies, and counts by that report. A later leader knows only that it had
some, and counts it for every pair. The cost is that a read of a block that is lost may wait for a server that never held it.

**Third fix.** A rebuild cannot know a server that is away, is in no backup, and is named by no config, so the timeout still applied to it. Storing the removed members in every config
was rejected, because the read would wait for a node without a record, which no operator could name or remove. But the zone already has a state for servers that it may
not know: the rebuild is unaccepted. In that state the controller's answer includes a node id that never answers, so the read waits, and `volume explain` says why.
`rebuild accept` declares that every server has reported. For an unknown server it therefore is what a forced removal is for a known one, and the read then fails.
The cost is that a read of a block that is lost waits until the accept.

**Tests.** `InheritedBadBlockTest.ReadWaitsForAsLongAsTheFormerMemberMayReturn` and `ReadFailsOnceTheFormerMemberHasBeenRemoved`,
`KeptCopiesTest.RemovedMemberMayHoldACopyWhileItIsAwayOrReportsOne`, `NodeThatIsAwaySinceARebuildMayHoldACopy`, `UnknownNodeMayHoldACopyUntilTheRebuildIsAccepted`, `test_read_waits_for_a_former_member_that_a_rebuild_does_not_know`, `AbsentNodeMayHoldACopyIfItIsNotUpgradedOrHasReportedOne`, and `test_explanation_names_the_former_member_that_a_read_waits_for`.
