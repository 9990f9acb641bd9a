# A resize purged volumes and was then rolled back

**Found by** a tester of the fixes for space, with two shards: 4 of 6 resizes purged restorable volumes and returned 507. The same request succeeded 6 s later.

**Cause.** The controller commits a resize once its purges are recorded. A member could ask the disk's pool for the space before another shard had deleted the purged replicas. The controller took that refusal as final. The member also did not retry, unless its own quota happened to grow.

**Fix.** A member that cannot grow retries each second. A refusal is final only 3 s after the last purge that preceded the resize's first refusal. Later purges do not extend the wait, so a zone with constant deletions still answers. A new leader counts its start as a purge.

**Failed attempt.** The controller's wait alone was not enough: the test still failed in one of two runs. The assumption that the member's retry timer was running was wrong.

**Cost.** A resize that a member really cannot hold stays pending for up to 3 s longer. A shard that takes more than about 2 s to apply a purge can still cause the rollback.

**Test.** `test_resize_waits_for_the_purges_of_other_shards` in `test_purges.py`.
