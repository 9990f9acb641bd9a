# A refused revert kept its space

**Found by** a tester of the space pool, on disks with four shards. It was a regression of [the check for the whole disk](segmented-revert-stays-pending.md).

**How it showed.** With 28 MiB unreserved, a segmented revert that needed 48 MiB was refused. The next revert needed 16 MiB, and purged a deleted volume. While a caller repeated the refused revert every 2 s, a write of 16 MiB over another volume's snapshot took 37 s instead of 0.8 s.

**Cause.** Each shard's check requests its part from the pool, and a granted request precedes all others for 5 s. Nothing withdrew it after a refusal. The next revert also added those grants to what it reported as lacking, and the controller purged for that figure.

**Fix.** A member withdraws its request when it applies a refusal, or when its own check has passed and its config no longer has a running revert. A shard has one request for all of its callers, so it then renews those of its other reverts. The reported lack counts only the revert's own segments. A revert that collides with another shard's grant is still refused, which prevents a deadlock, but it causes no purge.

**Cost.** A revert that overlaps with another request on a nearly full disk can be refused, where a purge would have admitted it. The caller repeats it.

**Tests.** `test_revert_after_a_refused_one_purges_nothing` and `test_repeated_refusals_of_a_revert_do_not_block_writes`.
