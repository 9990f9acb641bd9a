# A segmented revert stays pending beside a deleted volume

**Found by** `test_revert_purges_a_deleted_volume` with two shards, in which the revert was still `pending` after 120 s. In 7 of 28 further clusters it was still pending after three calls.

**Cause.** It is not traced. By reading, the revert's check sums its segments for each shard and not for the disk.

**Fix.** None yet.

**Test.** The expected failure `test_revert_of_segments_on_two_shards_purges_a_deleted_volume`, which replaces that case and repeats it on up to 30 clusters.
