# A restart evicted a volume's last standby

**Found by** two testers. With both members lost, a restart of the standby's server deleted the listed standby if that server was draining, or if its file system had less than 128 MiB free.

**Cause.** A server keeps the health of its standbys' volumes only in memory, and a missing entry meant healthy. Placement's order and the first poll of the file system both came before the controller's answer.

**The same kind,** from reading every caller of an eviction:

| Case | Evidence that was used |
|---|---|
| The members' hosts fall silent, and the stream's connection stays open | "Healthy", from the start of the copy. The server asks nobody while a copy runs |
| A drain, and the last standby of a segment | None: only a promotable standby was spared |
| The standby of a volume without a write, 15 s after its source has gone | Its watermark of 0 was taken for an empty copy, although it had a prefix |
| `disk erase` on a disk with a standby | None: the filter was older than the export of standbys |

**Options.**

- An unknown health after a restart, as the testers proposed. It covers only the restart.
- Storing the health. It would be outdated after any stop, and a rule needs no stored flag.
- A maximum age for the hint. Any useful age is longer than the time between a failure and a drain.
- Evidence that is newer than the request. This was chosen: `SpaceManager::request_eviction` leaves the eviction of a copy with a prefix pending, the server asks the controller, and the answer decides.
  A member's `BeginCopy` counts as an answer. The unknown health remains for the order of evictions that an allocation waits for.

**Cost.** One query for each such eviction. While no controller answers, a full file system gets no space from current standbys. A standby of a volume that the zone has no record of no longer expires, and goes only for space.

Evictions for an allocation [got the same rule later](allocations-evicted-a-last-copy.md).

**Tests.** `StandbyPromotionTest` and `UnwrittenStandbyTest` have one for each case. The simulator requests the eviction before a promotion, and has the check `evicted_standby`.
