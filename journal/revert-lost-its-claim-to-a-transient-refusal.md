# A revert lost its claim when another shard held a grant

**Found by** a tester of the [claims of reverts](revert-loses-its-purged-space.md), in 7 of 22 rounds with 4 shards and concurrent creates.

**How it showed.** A revert purged deleted volumes and stayed `pending`, while a later revert or create took the space.

**Cause.** A member refuses a revert for space without reporting lacking bytes if another shard holds a grant. The controller then had nothing to purge, and released the claim of a revert that it was still going to retry. Which request held the grant was not traced.

**Fix.** Such a refusal leaves the claim in place. The claim still expires 5 s after the last attempt.

**Cost.** While such refusals continue, other requests on the disks wait until the pause between attempts exceeds 5 s, which takes about 15 s.

**Test.** `ConcurrentRevertTest.RevertKeepsItsClaimAfterARefusalWithoutLackingBytes`.
