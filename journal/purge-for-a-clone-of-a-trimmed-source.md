# A clone that could not fit purged a volume after a trim of its source

**Found by** a tester of the control plane. After the source was trimmed, a clone of its snapshot purged a deleted volume, had two servers fetch the snapshot, and then failed for lack of space.

**Cause.** The controller estimated the snapshot's data as what the source's head stores now. A trim or a revert makes that smaller than the snapshot. The error was hidden while a fetched snapshot also reserved its whole size.

**Fix.** The estimate is at least what all of the source's snapshots hold, which no later write changes, and at most the snapshot's size. That figure leaves out an origin's data, so a source that is itself a clone also counts its stored and pinned bytes together.

**Option not taken.** A size for each snapshot would be exact, but the store does not report one.

**Cost.** For a sparse source with many different snapshots the estimate is too high, so a further holder needs more free space than the fetch takes.

**Test.** `test_clone_of_a_trimmed_source_that_cannot_fit_purges_nothing` in `test_purges.py`.
