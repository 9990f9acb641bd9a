# The CSI plugin inferred success from a read

**Found by** an independent tester, in four cases on real processes, and by reading for the other calls.

| Call | What it took for success | Result |
|---|---|---|
| Detach | A GET that named another holder | After a restore of etcd, that record was outdated, and the node kept writing |
| Detach, deletions | Any 404 | An API instance that lacked the zone answered so too |
| Deletions | A 404 after an attempt that was `pending` | The volume or snapshot returned after a loss of etcd |
| Snapshot | A listed snapshot that was not `pending` | No server had its name yet, and a loss of etcd dropped it |
| Expansion | A GET with the new size | Two servers had not stored it yet |

**Cause.** Only the controller's path for changes waits for fences and durability, and a repeated call bypassed it.

**Fix.** Every repetition sends the change again. Where the controller has to refuse it, it first meets the conditions of a success, and then gives the refusal a
`reason`. The plugin accepts only those. After a 404 it sends a deletion with revision 1, which no volume has: a plain one could delete a live volume through
another API instance. The API answers 503 for an id of a zone that it does not know, which also protects older plugins.

A key derived from the snapshot's name was rejected, because it would repeat a refusal or a deletion for ever. So was waiting for `healthy`, which never ends for a
snapshot with a bad block. Only `ListSnapshots`, which is a read, uses `healthy`.

Snapshot calls now send the volume's revision, so that a delayed create cannot revive a deleted snapshot. A create whose topology permits several zones no longer takes an
unreachable one for empty. Without a topology every repetition has the same first zone, so that create still ignores the others.

**Cost.** A snapshot call makes one more GET, and a repeated expansion one commit. Against a zone or an API of 0.5.0, a repeated call is not confirmed until their upgrade.
The deletion of a missing snapshot, and a forced detach that names another host, get `pending` for as long as the earlier change would. A create that permits several zones waits while one is down.

**Tests.** In `test_csi_calls.py`: `test_a_repetition_succeeds_only_once_its_change_outlives_etcd`, `test_a_zone_that_the_api_does_not_know_confirms_nothing`, and the
check of revisions in the test of snapshots. `OperationTest.RepeatedDetachOfAMigrationsSourceIsRefusedOnlyAfterItsFence`.
