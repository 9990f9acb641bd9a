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
