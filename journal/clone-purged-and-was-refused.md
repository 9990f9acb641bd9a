# A clone with segments purged restorable volumes and was then refused

**Found by** a tester of the [fix that named the disks of fetches](segments-that-fit-one-layout-were-refused.md).

**How it showed.** Without a fault, one create purged four volumes and got 507 after 4 s. That happened in 8 of 8 runs with a budget of 40 MiB/s, and in 5 of 9 with the default. Before that fix, the create was refused and purged nothing.

**Cause.** The plan ends with its call, and the fetch outlasted it. By reading, a later selection also charges the whole origin to a disk that already stores a part of it, and so no longer fits. In some runs a planned fetch had not begun after 4 s, which was not traced.

**Fix.** That part of the fix is undone. A clone with segments and a fetch purges only if every choice of servers then fits, and no plan names the disks of a fetch.

**Cost.** Such a clone can again be refused, without a purge, although one layout would fit.

**Test.** `test_clone_with_segments_and_a_slow_fetch_does_not_purge_and_then_fail`.
