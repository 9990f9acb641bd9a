# Only pairs free trimmed space (open)

**Found by** an independent tester, after [trimmed rows had become room](trimmed-space-counted-as-stored.md). Neither case is a regression.

**How it shows.**

- A crash degrades a trimmed volume and a written one. The only target for the second holds the remaining member of the first, whose trimmed rows count as stored again. The writer waits with `no_space` until the trimmed volume has a mirror, or is deleted.
- A standby keeps the rows of the chunks that its volume has trimmed. Another volume then gets no standby on a disk that holds no data.

**Cause.** `compute_reclaimable_bytes()` and `CreditManager::request_reclaims()` consider only paired members, because rows are freed by a credit request, which the primary orders among its writes.

**Why it is open.** A lone member or a standby could free the rows of committed trims by itself. That raises its `oldest_listable_sequence`, and so changes which deltas a returning member or a promotion can use. It is a change of the protocol that needs its own model, and it was not tried.

**Tests.** `TrimmedSpaceTest.IsReportedAsRoomWhileItsVolumeIsDegraded` and `StandbySpaceTest.TrimmedRowsOfAStandbyAreFreedForAnotherStandby` are expected failures.
