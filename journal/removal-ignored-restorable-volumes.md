# The removal of a server ignored restorable volumes

A tester of the operator's tools found this. Both members of a deleted, restorable volume were down, and so was a former member with a whole copy. `server remove` of the former member needed no `--force`.

**Cause.** The guard used the health counts, which leave out deleted volumes and their snapshots. A drain uses the same guard.

**Fix.** The guard also considers the restorable volumes that are unavailable or have an unavailable snapshot. The health counts are unchanged. By reading, `server check-stop` and `disk erase`
do not have the mistake, because `placement` and the servers treat a deleted volume as a detached one.

**Tests.** `SnapshotHealthTest.StoppedServerIsNotRemovedWhileARestorableVolumeIsUnavailable` and `SnapshotHealthTest.NewLeaderRemovesNoServerUntilAVolumeWithAnUnavailableSnapshotIsPurged`.

**Cost.** Such a removal needs `--force` until the volume is recovered or purged. While a node is down, the zone's status visits the pairs of all restorable volumes.
