# The space pool

## Problem

A disk with several shards was divided equally, so adding threads lowered the size of the largest volume. The options were compared by
reasoning, and only the last was built.

| Option | Why not |
|---|---|
| Map slabs of each shard's disk on demand | It needs a durable map, and one used extent keeps a whole slab |
| One shared count of free bytes, and checkpoints that wait for extents | Two shards can each wait for the other's overlay, which only a checkpoint shrinks. A check of the free bytes would also race with another thread |
| **A quota for each shard, which only its own thread changes** | A request beyond the quota takes 100 ms or more, so a resize and a copy must retry |

Within its quota, a store keeps the invariants that it has alone. Quotas are not stored: a shard never gives up what any state since its last
checkpoint needs, so the recovered needs always fit. The data area is spread over the regions, which left the label and `disk relabel` unchanged.

## What failed

- Seed 32 of the crash test refused a replica that fitted, because an earlier and larger request of the shard had become infeasible and hid it.
- The NBD model with three shards found that `volume export` took the first shard's copy, which was a former member. That fault was older than the pool.

## Details and rare cases

[The manual](../docs/operating/disks.md#the-space-pool) has the usual case.

- Each shard has its own log and tables, and the tables of each cover the whole disk. A shard keeps most of its overlay in its part of the free space.
- Quotas follow every change within about 100 ms. For a request, the other shards merge their overlays, also under load. A create, a resize, a clone, a revert, a copy or a write waits for that.
- A granted request keeps its space against later ones for up to 5 s, or until its revert is refused, its resize is cancelled or its volume is purged.
  A revert that needs space which another shard keeps in this way is refused instead of waiting, and purges nothing for it.
- A shard owns as many extents as its quota, plus its spare ones. It gives up only those that neither its last checkpoint nor its log names, so quotas need not be stored.
  After a restart, no shard serves until all have recovered and claimed their extents.
- An eviction frees space in a sparse file only once it is logged, so it does not help if another program fills the file system at once.
- A shard's **quota** is the space that it has committed, plus an equal part of the free space. The disk evicts one copy at a time.
- On an overcommitted disk, the members beyond the capacity do not reduce the unreserved bytes, but those never exceed what is not committed.
- Below feature level 4, a mirror **sets aside** unreserved bytes, which it has granted to its primary for writes over snapshot data.
