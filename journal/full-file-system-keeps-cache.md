# A write waited on a full file system beside a cached copy

**Found by** a tester of the core.

**How it showed.** A sparse data file held a cached copy of 200 MiB on a file system of 300 MiB, and another volume's write waited for ever.

**Cause.** Only the store's own capacity caused evictions.

**Fix.** Each shard polls the free space of a sparse file's file system, more often as it falls. Below 128 MiB it evicts its cached copies and standbys, and below 256 MiB standbys stop growing, so
that they are not copied and evicted in a loop. Copies of unavailable volumes stay.

**Rejected.** Evicting on `ENOSPC`. The eviction's log record then waits behind the write, and discarding the copy before that record is durable lets a crash bring it back with its
watermark and with holes ([returning space](returning-space.md)). A file system that another program fills at once therefore still keeps its caches, and the server's volumes move away as before.

**Tests.** `test_cached_copy_leaves_a_nearly_full_file_system_to_a_writer`.
