# Idle grants used up the space for snapshots

**Found by** the check of recorded requests, and a tester of snapshots.

**How it showed.** After a snapshot of a volume with hundreds of segments, writes hung and snapshots were refused on nearly empty servers.

**Cause.** A mirror granted each pair up to 32 MiB ahead, whatever its size, and kept that until the pairing ended.

**Fix.** A primary returns a grant that it has not used for 0.5 to 1 s. Grants ahead of need are at most the pair's size, and together at most 1% of the shard, which also bounds
what primaries of an earlier release keep. Grants no longer count against new snapshots or cause moves.

**Rejected.** Letting the mirror revoke a grant. A write that used it may be in flight, and the mirror would have to leave the pair.

**Cost.** The first pinning write after a pause waits for one round trip.

**Tests.** `SpaceGrantTest.MirrorTakesBackTheGrantOfAnIdlePair`.
