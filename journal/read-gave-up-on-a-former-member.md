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

**What remains.** The list is empty for cutovers of an earlier release, and after a rebuild of etcd. The timeout then applies as before.

**Tests.** `InheritedBadBlockTest.ReadWaitsForAsLongAsTheFormerMemberMayReturn` and `ReadFailsOnceTheFormerMemberHasBeenRemoved`,
`KeptCopiesTest.RemovedMemberMayHoldACopyWhileItIsAwayOrReportsOne`, and `test_explanation_names_the_former_member_that_a_read_waits_for`.
