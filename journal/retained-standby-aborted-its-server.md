# A standby on a retained node aborted its server

**Found by** an independent tester. A server's disk was restored from an image in which it held a standby. It had been a member since, and the config retained it for a bad block. A write to another volume then aborted the server with "no replica was evicted".

**Cause.** A config that retains a node turns its incomplete copy into a partial former member, which is never evicted. A standby has no reservation, so its rows still counted as free.

**Fix.** A copy without a reservation stays a copy. It has never been the member that the config retains, and like any standby it supplies a block by its checksum.
A former member that 0.5.0 stored in that state becomes a cached copy at the next start.

Reserving its rows was rejected, because that can fail and would need the same fallback.

**The same kind.** A standby whose volume changed to `--standby reserved` skipped the check for unused rows, so the store could evict it during its own install. It now makes that check while it has no reservation.

**Cost.** None.

**Tests.** `StandbySpaceTest.YieldsToAMembersWriteOnARetainedNode` and `StandbySpaceTest.StoredFormerMemberWithoutAReservationYieldsToAMembersWrite`.
