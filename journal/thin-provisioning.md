# Thin provisioning, and disks that are full of standbys

## 70% written

After the loss of one of three domains, the survivors of a zone that is 92% provisioned and 70% written hold 96.6% of their capacity. On nine servers, 8 of 68 writers waited for the whole outage.

| Cause | Change |
|---|---|
| A disk admitted no thin member into its last 4% | Nothing is kept from a promotion. 2% was for rejoins, which [pin credits](pin-credits.md) now cover. The other 2% let earlier members wait last; it is now 1%, and applies only to credits |
| A promotion needed a credit besides its rows, which is 2.2% of these disks in all | It takes one only from idle space. Overwrites need none |
| An idle credit could stay at twice its floor | It returns to the floor |
| A credit that was fetched ahead lowered the reported room, and placement then evicted standbys | Such a credit takes only idle space, and placement evicts nothing for fullness |
| Standbys could use 90% of the unused space, so 12 of 103 volumes had none | They may use nearly all |
| The first overwrite of a new pairing asked for a chunk of credit, before it knew that the mirror had the row | A request with a query asks only for what the primary lacks |

Without the last two changes, 2 of 68 writers waited, because 12 volumes had no standby. A margin of 0.25% for new standbys still left 3 without: a volume is 2.8% of these disks, and the fullest have 2 MiB to spare.
The last 2 writers waited because the scenario began while standbys were still filling. I had blamed the needless credit, whose gain by itself is therefore not measured.
With every standby current, three runs on a loaded machine had no waiting writer, and longest write stalls of 0.99, 0.98 and 0.94 s.

A standby becomes a cached copy after 15 s without a source, which is when its volume is degraded and needs it most. The controller's hint now ranks it above the standbys of healthy volumes.

## Who knows the ratio

| Option | Result |
|---|---|
| Only placement. A member that does not fit counts as overcommitted | The first members take all provisioned space, so snapshots are limited to 5% of an empty disk |
| Servers enforce the capacity times the ratio | They must store it, and a lower ratio stops every write over snapshot data |
| **Servers enforce the provisioned account only while it can keep its promise** | Chosen: at a ratio of 1, on a disk that is not overcommitted. That needs no stored state |

The controller's ledger takes the ratio from placement's answer, so a create succeeds at once after the change.

Placement counts a disk's free space as the smaller of what the ratio leaves and the ratio times its room above 10%. One figure thus stops creates, resizes and moves before the disk fills, and the zone's reserves need no second rule. It is never less than at a ratio
of 1, or raising the ratio would have stopped the re-mirrors of a fully written zone. The rebalancer still compares provisioned bytes only: a move changes the physical figure by another amount than its size, which could make it oscillate.

A fully written member has no credit, and its primary takes it for one that can store anything. When it grows without reserving the growth, it therefore ends the pairing.

## Trimmed rows

Without freeing them, thin provisioning would gain nothing from a trim. A freed row takes its trim out of later listings, so:

- A copy that is still listing holds it back. A restart of the copy instead could keep a move off a low disk from ever finishing.
- A pass begins 1 s after the trims that it frees, so that a current standby has them.
- Listing every hole as a trim was rejected. The target would create a row for each.

## The return

A former member was kept for the audit of the standby that had replaced it, 4 hours for a TB, and no move could begin on it. An image beside a member already ignores audits, so the move now retains one. The member that leaves the overcommitted
disk must still wait for the audit of that delta, because it may hold the only intact copy of a block that nobody has read. It no longer grows, and no further move is planned for its size.

A former member that was released keeps no provisioned share on its disk. New volumes instead leave the zone's whole excess free, which needs no state for each volume.

## Not done: placement chooses, and the controller only purges

`PurgeSelector` still predicts placement's choice. With a ratio above 1 it knows only the provisioned limit, so a create that physical space prevents purges nothing until a disk is below 5%. The steps that would replace it:

1. Servers report their purgeable bytes to placement, provisioned and physical. `SpaceReporter` computes them already. `SpaceAccount` counts them as free space of lower priority, in a second `FreeIndex`.
2. `PlaceVolume`, `ReserveGrowth` and `place_origin` try that index after the first fails, and reserve as today. `Placed` names each disk's deficit. A copy's task does the same, and the status lists those deficits.
3. `SpacePlanner::place_plan` already reserves all pairs or releases all. It then purges the oldest volumes of the named disks, waits for `has_applied_purges`, and applies the plan. `Request`, `select_purges`, `select_space` and the settling times go.
4. A deleted volume leaves its spread group in the inventory. A revert reserves its bytes like a resize, which replaces `RevertClaims`.
5. `PurgeSelector` keeps only `release_bytes`. A placement of 0.4.0 ignores all this, so below level 4 a create that needs a purge would be refused, unless the old code stays for one release.

Many of the tests in `test_purges.py` and `test_snapshot_purges.py` assert that the purge is minimal across the zone, which no longer holds, and need new expectations.

## The last copy counted as a cache

A standby whose source is gone becomes a cached copy. Only that of a degraded volume then kept a standby's rank, so another volume's stream could evict the only copy of an unavailable volume on a full disk.
A reviewer found this by reading, and `CachedCopyOfAnUnavailableVolumeYieldsToNoStandby` shows it. Only a healthy volume's copy now ranks as a cache.
