# A loss of etcd brought back purged volumes and deleted snapshots

**Found by** the testers of the documented limits and of the operator's tools, and by the record of clients' requests.

**How it showed.** A purged volume was listed or served again if its members had been away, if 1,024 later tombstones had displaced its own, or
if both members had new disks. A snapshot that was deleted after the backup was listed as `unavailable` for ever, and one that an absent member still held was readable again.

**Cause.** Tombstones reached only the members that were up, in a bounded list. Only etcd knew which snapshots were deleted, and the rebuild dropped that
knowledge and kept the backup's list.

**Fix.**

- A deletion returns once two servers have stored it. Unless both members have, two servers keep the tombstone as a [hint](etcd-loss-undid-a-fence.md), which nothing
  displaces until the members have it or are removed. Every tombstone also enters the lists of two servers that are not members.
- That first fix covered only the members of the first pair, and only a purge by a call. A former member, a member of a later segment, or a member
  of a volume that expired could still be away until 1,024 later purges had displaced the tombstone. `HintManager` now follows every tombstone until each node
  that may have the replica has been in contact, and keeps two hints while one of them is down. No record names former members, so for a pair that
  has moved this is every node in service, as for the tombstone's record in etcd.
- The config carries a [summary of the snapshots](etcd-restore-served-a-deleted-snapshot.md), so their deletion is stored like any other change.

**Rejected.** Dropping a backup's record when both members have new disks would hide the loss of a volume that was never deleted. Keeping each tombstone as a hint
until every server has been in contact would fill all servers, because a large zone always has one that is away. Tenants cannot move volumes at will, and a shard
has room for some thousands of tombstones, so that rule is affordable for the pairs that have moved.

**What no fix can cover.** If a backup lists the volume, both members have had new disks since, and every list has displaced the tombstone, the volume appears as
unconfirmed until `rebuild discard-volume`. The zone's disks are then the same as if the volume had never been deleted and had lost both replicas, which must be
reported. To tell them apart, servers would have to keep every tombstone for as long as any backup may exist, which they cannot know. It takes the loss of etcd and of two disks.

Below feature level 3 a deletion waits for both members. A server of an earlier release stores neither hints nor snapshot summaries, and a new controller cannot change that.

**Cost.** A deletion is `pending` while only one server is up, or while both members are silent and neither has stopped. A purge writes the node metadata of four servers instead of two.

**Tests.** `HintTest.Purge*`, `test_purge_outlives_etcd_while_a_former_member_is_away`, `SnapshotSummaryTest.DeletionOutlivesTwoLossesOfEtcd`, `test_deletions_that_a_member_has_missed_outlive_etcd`, and the simulator's
`revived_volume` and `revived_snapshot`.
