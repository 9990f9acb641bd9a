# Writes over snapshot data, and clones, ignored the space pool

**Found by** testers of the core and of snapshots.

**How it showed.** With 8 shards, a trim waited for ever on a disk that was 88% empty, and a clone's create failed.

**Cause.** The check for pinned space compared the need with the shard's present quota. The controller took a clone's member that was waiting for the pool for one that had failed.

**Fix.** The thresholds refer to the disk, and a write that passes them asks the pool. The pool keeps a mirror's grants on its shard. A revert waits for the pool instead of
being refused, and so does the outcome of a clone.

**Cost.** A revert or a clone that was refused now waits for the pool.

**Tests.** `test_pinned_space.py`: the tests that take the space of other shards.
