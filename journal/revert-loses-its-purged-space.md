# A revert lost the space that was purged for it

**Found by** a tester of the space pool, with concurrent reverts on nearly full disks. After [the fix of refused reverts](refused-revert-kept-its-space.md), it showed in 3 of 65 steps of that workload.

**How it showed.** A deleted volume was purged, one revert succeeded, and another stayed `pending` for space. Its volume could not be attached meanwhile.

**Cause.** A purge reserved nothing, and the revert is repeated 250 ms later at the earliest. Another revert or a create could take the space before that. Two more ways were found by reading. A revert that overlapped another purged for a lack that the other had increased since. A revert that had waited for long was repeated up to 15 s after its purge.

**Fix.** The controller starts every attempt, so it makes them take turns (`RevertClaims`).

- An attempt waits while another volume's revert has purged on one of its disks. It also waits for a running one if that disk has deleted volumes, and less free space than the sizes of the reverting volumes.
- A create or resize leaves such a disk alone from the purge until 1.5 s after the revert, when placement knows what is left. It selects no purges there meanwhile.
- A purge restarts the backoff. A new leader takes each revert that was last refused for space to have purged.

**Option not taken.** A reservation on both members needs a new message, and would hold back writes. It would also not help a revert whose lack was outdated before the purge.

**Cost.** Reverts on a nearly full disk run one after another. If one gets no answer, the others wait for up to 5 s and may get `unavailable`. A create or resize there waits for about 2 s.

**What still takes the space.** Writes, re-mirrors and fetches, on purpose: they keep live volumes available. The free space that decides whether reverts may overlap is up to 0.5 s old.

**Tests.** `test_revert_gets_the_space_that_it_has_purged`, which was an expected failure, and `ConcurrentRevertTest`.

## Moves

A move took that space too, although it can wait. A node now reports what the reverts that it has refused in the last 20 s would pin. Placement starts no move on that disk if the reverts fit without it and not beside it.
Moves that a writer needs are exempt. A revert that does not fit anyway holds back nothing, so it cannot block a drain.

A refusal by the target was the other option. It would have covered only the revert's own shard, because the shards share no such figure.

A create has no such protection. Its purge also frees what the queued copies lack, and the manual states the rest as a limit.

`RevertThatLacksSpaceIsReportedUntilItSucceedsOrIsNotRepeated` and `MoveLeavesTheSpaceThatARefusedRevertNeeds` replace an expected failure that granted the move by hand. No test runs the server and placement together for this.
