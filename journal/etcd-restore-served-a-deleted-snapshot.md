# After a restore of etcd, a name led to a deleted snapshot

**Found by** a tester who followed up leads from reading the code.

**How it showed.** `db@daily` was deleted and created again after the etcd backup. After the restore, and until the members had sent their snapshot reports,
an attach or a backup of `db@daily` read the deleted one from a former member. Without a backup the call failed with "has no snapshot".

**Cause.** The members' configs confirmed the volume, but said nothing of its snapshots, so the backup's catalog was taken as current.

**Fix.** The config of a volume's first pair has a `SnapshotSummary`: the live ids, and the ranges in which every other id is deleted. Ids are versions of the
record and are never reused, so one range covers all time between two rebuilds. The rebuild applies the latest summary to the catalog. Calls that list or
name snapshots wait while the volume is unconfirmed, or while a live id is unlisted and a member has not reported.

**Rejected.** Waiting for both members' reports without a summary would still list the deleted snapshot of a former member, and cannot tell it from one that
only a former member has left. A range without an upper end would delete the snapshots of a later history that returns after `accept-volume`.

**Cost.** Up to about 1 KiB in the config of a volume with 250 snapshots.

**During an upgrade.** The summary first needed feature level 3, because a server of 0.3.0 ignores a config of more than 3,250 bytes. A loss of etcd before that level
still listed the deleted snapshot. But such a server keeps unknown fields of a config, and returns them to a rebuild. An upgraded controller therefore sends the summary at level 2 too,
unless the config would exceed that size. Level 1 has no snapshots. A deletion by a controller of 0.3.0 is covered from the volume's next config.

**Tests.** `SnapshotSummaryTest`, `SnapshotZoneTest.DeletionOfASnapshotOutlivesEtcdAtLevel2`, `test_restore_lists_only_the_later_snapshot_of_a_name`.
