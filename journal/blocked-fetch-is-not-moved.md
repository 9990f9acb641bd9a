# A member that could not fetch a snapshot was not always moved

A simulator seed of the scale `aged_pools` once left a snapshot degraded, although other servers had room for it.

**Attempt to reproduce.** Seed 7004576 passed with a Clang build of e8d617a8, the commit for which it was recorded. 600 other seeds of that scale passed on a later commit. The causes below come from reading, so the seed may have had another.

**Causes.** A member whose fetch is [blocked](fetch-without-space.md) reports low space, and placement then moves some volume off its node.

1. The member has deleted its partial snapshot, and so reports no pinned bytes. Placement could choose a target without room for the snapshot. A move now [takes that figure from its source](moves-reserved-no-snapshot-space.md).
2. The target must keep 5% free, or it would report low space itself, and the [moves would undo each other](moves-for-space-undid-each-other.md). In a zone that is nearly full, no server qualified.

**Rejected.** Placement could waive the margin for a member that pins less than its peer. But a peer also pins rows for retained images and for the origins of clones. Such a member would move between low servers without end.

**Fix.** A node reports its blocked fetches to placement, as it already did to the controller. Only such a replica moves without the margin, to a target with room for its source's snapshots. It is not blocked there, so it stays.

The target still keeps 2% free. Below that its writes over snapshot data would wait, which is worse than a degraded snapshot. A zone without such a server needs more space.

**Test.** `BlockedFetchTest`, whose first case was an expected failure.
