# A busy shard kept its quota

**Found by** a tester of the core.

**How it showed.** A re-mirror, or a new volume, on one shard waited until the writer of another shard stopped.

**Cause.** The pool's target only slowed the growth of the overlay. Its hard limit was the present quota, which in turn could not fall below the overlay.

**Fix.** The hard limit is the target, so the next checkpoint merges the excess.

**Cost.** That checkpoint takes longer, in proportion to the space that is handed over.

**Tests.** `SpacePoolTest.BusyShardMergesItsOverlayForARequest`.
