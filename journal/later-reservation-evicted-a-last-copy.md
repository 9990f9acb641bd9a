# A resize or a move let writes evict a last copy

**Found by** an independent tester, after [the fix for credits](allocations-evicted-a-last-copy.md). Both members of a volume were dead, and `volume explain` listed its standby.
Another tenant then resized a fully written volume on that server and filled it. The standby was deleted, and `volume promote` failed. A drain onto that server did the same in one run of two.

**Cause.** Two paths reserved a whole size over the rows of standbys, and a member with such a reservation asks for no credit.
A fully written member has no credit limit, and kept none when it grew. The target of a move kept its whole size until the first review of its credit, 1 s after the cutover.

**Options.** Refusing these reservations beside a last copy misses a standby whose volume fails later. Growing thin only if standbys are present misses those that arrive later, because no review follows a resize.

**Fix.** From feature level 4, a member always grows thin, as it already did in a thin zone. A copy that becomes a member gives up its unwritten reservation if standbys occupy committed space.
The writes of both then ask for credit, which needs the evidence that an eviction is safe. Their sizes stay provisioned.

**Cost.** The resize of a fully written volume makes its members pair again, so that the primary learns of the limit. After a move onto a disk whose standbys lie in committed space, the first write to a new chunk waits for one credit request.

**Tests.** `StandbySpaceTest.LastCopyOutlastsTheWritesOfAResizedMemberThatHadNoCredit` and `StandbySpaceTest.LastCopyOutlastsTheWritesOfAMemberThatAMoveHasAdded`.
