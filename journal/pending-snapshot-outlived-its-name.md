# A pending snapshot outlived its name

A tester of the operator's tools found this. A `snapshot create` on a degraded volume was pending when etcd was lost. After the rebuild, the snapshot was taken as `recovered-ID`, and stayed beside
the one that the caller created again. Until then it blocked other creates, and had no name to delete it by.

**Cause.** The rebuild cleared the pending label, and kept the operation of an unsegmented volume, whether it came from the backup or from a member's config.

**Fix.** The rebuild drops the operation when it confirms the volume, as it did for segmented volumes. The summary still has the id as live, so a cut that exists is listed when it is reported, under the name that its holder stores.

**Option not taken.** The backup's label could be kept. But the create may have succeeded after the backup, and if a member then lacks the cut, a later one would be taken under the same name.

**Tests.** `SnapshotSummaryTest.PendingSnapshotIsNotTakenAfterALossOfEtcd` and `SnapshotSummaryTest.CreateThatSucceededAfterTheBackupKeepsItsName`.

**Cost.** A create that had not succeeded must be repeated after a loss of etcd.
