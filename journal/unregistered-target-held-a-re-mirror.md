# A server that reached no controller stayed the target of a re-mirror

**Found by** a tester of the operator's tools. A restarted server with a cached copy reached placement and its peers, but no controller. Writes waited until it was stopped, although other servers were empty.

**Cause.** Since the stored witnesses, a node takes no copy before it has registered. It told the source to try again, which the source did without limit, and placement kept a target that reported.

**Fix.** From 5 s after its start, such a node refuses the copy, and placement chooses another target. Before that it still asks for a retry, so that an ordinary restart keeps the benefit of its cached copy.
A limit on all retries in the source was rejected, because a target that waits for a slow disk's space pool makes progress.

**Cost.** A server that needs more than 5 s to register can lose a re-mirror to a full copy elsewhere.

**Test.** `LastResortTargetTest.NodeThatReachesNoControllerLetsPlacementChooseAnotherTarget`.
