# A loss of etcd brought back purged volumes and deleted snapshots

**Found by** the testers of the documented limits and of the operator's tools, and by the record of clients' requests.

**How it showed.** A purged volume was listed or served again if its members had been away, if 1,024 later tombstones had displaced its own, or
if both members had new disks. A snapshot that was deleted after the backup was listed as `unavailable` for ever, and one that an absent member still held was readable again.

**Cause.** Tombstones reached only the members that were up, in a bounded list. Only etcd knew which snapshots were deleted, and the rebuild dropped that
knowledge and kept the backup's list.

**Fix.**

- A deletion returns once two servers have stored it. Unless both members have, two servers keep the tombstone as a [hint](etcd-loss-undid-a-fence.md), which nothing
  displaces until the members have it or are removed. Every tombstone also enters the lists of two servers that are not members.
- The config carries a [summary of the snapshots](etcd-restore-served-a-deleted-snapshot.md), so their deletion is stored like any other change.

**Rejected.** Dropping a backup's record when both members have new disks would hide the loss of a volume that was never deleted. Keeping each tombstone as a hint
until every server has been in contact would fill all servers, because a large zone always has one that is away.

**What remains.** Once every list has displaced a tombstone, a former member that was away throughout, or a backup together with two new disks, makes the volume
appear as unconfirmed. It serves nobody, yields its name, and waits for `rebuild discard-volume`.

**Cost.** A deletion is `pending` while only one server is up, or while both members are silent and neither has stopped. A purge writes the node metadata of four servers instead of two.

**Tests.** `HintTest.Purge*`, `SnapshotSummaryTest.DeletionOutlivesTwoLossesOfEtcd`, `test_deletions_that_a_member_has_missed_outlive_etcd`, and the simulator's
`revived_volume` and `revived_snapshot`.
