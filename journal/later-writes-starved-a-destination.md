# A throttled source starved the reads of a migration's destination

**Found by** a tester of the fix for [abandoned writes](migration-reads-abandoned-writes.md), which caused it. A read of 1 MiB had no reply in 30 s
while the source wrote into that range above its limit.

**Cause.** The read waited for every queued write in its range, also for those that arrived after it.

**Fix.** It waits only for the writes that arrived before it, and for those that the source has declared abandoned.

**Cost.** None.

**Test.** `test_later_writes_of_a_throttled_source_do_not_delay_the_destination`. Its first version passed without the fix, because waiting for the read slowed its writer below the limit.
