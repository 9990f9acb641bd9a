# A fetch without space caused endless re-mirrors

**Found by** a tester of the core.

**How it showed.** After one server failure, a volume was re-mirrored 9 times in 40 s, and its writer completed 25 writes instead of 771. The targets
had room for the volume, but not for its snapshot.

**Cause.** The fetch filled the new mirror and kept the partial snapshot, which still shared its unfetched chunks with the current data. A write to
one of them pinned nothing on the primary, which therefore asked for no space. The mirror could not store it, and left the pair.

**Fix.** A partial snapshot counts as no copy, so it is deleted when a write or its own fetch runs out of space. The fetch then waits until the node
has more unreserved space than it started with, or for 30 minutes. Meanwhile the node reports low space, as the full disk did before, so placement
moves volumes away from it.

**Cost.** The fetched part is lost. The snapshot stays degraded until there is room, as it did before.

**Tests.** `FetchWithoutSpaceTest`.
