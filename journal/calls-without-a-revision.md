# Delayed calls without a revision undid later ones

**Found by** an independent tester: a delayed `snapshot revert-group` destroyed writes that had been acknowledged since. Reading showed the same gap in `rebuild accept`,
a forced removal, `release-awaited`, the witness timeout, and the default layout and encryption.

**Cause.** Each route had to remember its revision, and nothing listed those that had none.

**Fix.** A group's revision is the list of its volumes' revisions. A digest could not describe a revert that has reached only some volumes.
The controller checks all parts before it starts any, or one changed volume would have caused a partial revert.

The zone's calls share one revision, a digest of the leader's term, its count of such calls, and the nodes' incarnations. A later incident needs a new term or a registration,
so it has another revision, and nothing has to be stored. A revision that expires by the clock was the alternative, but it would not order two settings.

**Cost.** Each of these commands makes one more read, and repeats it if a server registers in between.

**Tests.** `RouterTest` lists the routes without a revision, each with its reason. `LateCallTest`, `SnapshotGroupTest.DelayedRevertStartsNowhereAfterAChangeOfOneVolume`
and `test_delayed_revert_does_not_apply_after_a_later_one` show the refusals.
