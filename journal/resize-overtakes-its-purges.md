# A resize purged volumes and was then rolled back

**Found by** a tester of the fixes for space, with two shards: 4 of 6 resizes purged restorable volumes and returned 507. The same request succeeded 6 s later.

**Cause.** The controller commits a resize once its purges are recorded. A member could ask the disk's pool for the space before another shard had deleted the purged replicas. The controller took that refusal as final. The member also did not retry, unless its own quota happened to grow.

**Fix.** A member that cannot grow retries each second. A refusal is final only 3 s after the last purge that preceded the resize's first refusal. Later purges do not extend the wait, so a zone with constant deletions still answers. A new leader counts its start as a purge.

**Failed attempt.** The controller's wait alone was not enough: the test still failed in one of two runs. The assumption that the member's retry timer was running was wrong.

**Cost.** A resize that a member really cannot hold stays pending for up to 3 s longer.

**Test.** `test_resize_waits_for_the_purges_of_other_shards` in `test_purges.py`.

## A shard that takes longer

A fixed 3 s left the same loss for a shard that needs more than about 2 s, as a review of the first fix noted. The controller now knows when each shard has stored its tombstones, from the acknowledgements of its configs. On a disk with several shards, a refusal is final only 1.5 s after all of them have stored the tombstones that preceded it.

**Cost.** While a shard of the disk is paused, a refused resize stays pending. It can be cancelled. Every real refusal on such a disk takes 1.5 s.

**Test.** `OperationTest.ResizeWaitsUntilAnotherShardOfTheDiskHasAppliedItsPurges`.

## Details and rare cases

- A member's refusal is final only 3 s after the zone's last earlier purge, and 1.5 s after all shards of its disk have stored theirs.
