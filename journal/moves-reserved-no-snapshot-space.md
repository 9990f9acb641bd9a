# Moves reserved no space for snapshots, and ignored the domains

**Found by** reading. A tester later saw a planned move put both members of a volume into one domain while another domain was down.

**Causes.**

1. Placement reserved only a replica's size on the target, and the target checked each move's snapshots alone. They arrive after the cutover, so several moves could count on the same space.
2. A move off an overcommitted disk only preferred another domain than the peer's. While a domain is down, the peer's is often the only one with room.

**Fix.** Every move needs and reserves its size and its pinned bytes, which replaces the check that only resizes had. That reservation ends when the target reports its candidate. From then on the target adds what it has yet to fetch
to its provisioned bytes, until its plan lacks nothing. Placement could not hold the reservation that long by itself: it does not learn when a fetch ends, and forgets reservations with its leader.
The figure is in memory. After a restart between the cutover and the end of the fetch, the snapshots compete for space like those of a re-mirror.

A move off an overcommitted disk keeps the pair's spread, unless the disk has less than 5% of room. An overcommitted disk harms nobody until it fills up, whereas a shared domain can lose both members.

**Tests.** `UnloadingTest`, and `TargetOfAMoveReportsTheSpaceOfItsSnapshotsBeforeItFetchesThem`.
