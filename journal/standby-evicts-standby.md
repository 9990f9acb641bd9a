# A new standby evicted another shard's standby

**Found by** reading, after the standbys of one run at 92% full had vanished for an unknown reason. It was reproduced on three servers with two shards. That run was not repeated, so its cause may have been another.

**How it showed.** A disk that was 92% full had room for the data of two standbys. Both were copied, and only the second remained. With one shard, both remained. By reading, the first one's next attempt evicts the second in turn. No such attempt began in the 24 s that I watched.

**Cause.** A standby was created with its whole size reserved, and gave the reservation up at once. The pool counts the rows of other shards' standbys as used, and evicted them for that request.

**Fix.** An evictable standby starts with 1 MiB, and grows once it is unreserved. The disk must still have its size unreserved. The pool is asked to evict only cached copies for it.

**Option not taken.** Without that request, cached copies on other shards would keep the space for up to a day.

**Cost.** One more log record for each new standby.

**Tests.** `test_standbys_on_two_shards_of_a_full_disk_do_not_evict_each_other`, which fails without the fix, and `SpacePoolTest.CacheEvictionSparesStandbys`.
