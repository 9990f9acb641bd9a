# A segmented revert stayed pending beside a deleted volume

**Found by** `test_revert_purges_a_deleted_volume` with two shards, in which the revert was still `pending` after 120 s. In 7 of 28 further clusters it was still pending after three calls.

**Cause.** Two segments on two shards of one disk each fitted into its free space, but not together. There were three mistakes, which I found by reading the pool against the check.

- Each shard checked only its own segments. The pool granted one request and told the other shard to wait, so no member refused, and only a refusal starts a purge.
- A primary repeats its request while it waits for its mirror, so the grant never lapsed. If the other disk had granted the other segment, each waited for the space that the other kept. Reverts of two different volumes could do the same.
- The pool served requests strictly in the order of the shards. A lower shard could take rows that a higher one had already promised to its peer.

**Fix.** During the check, each shard publishes what it needs for that attempt, and the last one compares the sum with the disk. It reports the whole disk's lack, so the controller purges only if that is enough. A revert that could proceed only with space that another shard keeps for a request is refused instead of waiting. A granted request keeps its rows.

**Option not taken.** Summing the pool's requests alone misses a shard whose request exceeds the free space, because that request is withdrawn. The controller would then purge for one segment, and find that the next does not fit.

**Other operations.** A resize, a clone and a create commit their space at once and keep no request while they wait for a peer. A snapshot compares the whole disk's unreserved space with a threshold. None of them needed a change.

**Cost.** On a disk with several shards that has room for only one of two concurrent reverts, both can be refused. At first, [a refused revert kept its space](refused-revert-kept-its-space.md) for 5 s.

**Tests.** `test_revert_purges_a_deleted_volume` with two shards, which passed in 30 of 30 clusters. `test_revert_of_segments_that_fit_only_separately_changes_nothing`, whose two cases were still pending after 120 s without the fix. `SpacePoolTest.GrantedRequestKeepsItsSpaceAgainstAnEarlierShard` and `ShardLearnsTheOtherShardsDemandsOfTheSameAttempt`.
