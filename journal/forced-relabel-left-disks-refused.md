# A forced relabel left every disk refused

**Found by** a tester of the operator's tools.

**How it showed.** The `pki` directory was lost and generated anew. After the documented `disk relabel --force`, and even after a rebuild of
etcd, no volume was served.

**Cause.** Each shard also stores the zone's identity in its own state, and the controller checks that one. The manual also omitted etcd,
which has the old identity too.

**Fix.** The label records that it was forced, and a shard then takes the label's identity when it starts. The manual has the step for etcd,
and a better remedy first: writing the old ids back into `pki`.

**Rejected.** Always trusting the label would admit another region's disk whose label was overwritten and then restored without `--force`.
Rewriting the state in the command would need the whole space pool opened for writing.

**Cost.** Eight bytes of the label that were zero. A disk that an earlier release has relabeled needs the command again.

**Test.** `test_forced_relabel_serves_the_volumes_after_a_loss_of_the_pki`.
