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

**Still open.** If a backup lists the volume, both members have had new disks since, and every list has displaced the tombstone, the volume is listed again.
The backup and the disks are then the same as if the volume had never been deleted and had lost both replicas. It takes the loss of etcd and of two disks.
`HintTest.DisplacedPurgeIsExpectedToBeListedAfterTheLossOfBothDisks` is the expected failure. Two fixes were built and tested, and both failed:

| Attempt | Result |
|---|---|
| Drop a record that nobody reports if both members are replaced | The purged volume stayed away. But a volume that was never deleted also became `not found`, with no trace of its loss (`LossOfBothDisksOfAVolumeIsReportedAfterARebuild`) |
| Store every tombstone as a hint on two other servers, and never release it | The purged volume stayed away until the hints were full, after 9,039 purges in a zone of four shards. After 10,000 it was listed again, and an attach with one member away stayed `pending`, because its hint had no room |

No server can know how long a backup is kept, so any bounded list of tombstones only moves that limit. Servers could instead store the ids of all live volumes, which is bounded. That
was not built: it is a second replicated directory, it covers no volume from before it, and its own loss would hide a lost volume as in the first attempt.

The attempts showed another fault. `rebuild accept` confirmed such a record, although the documents said that it stays in doubt. The zone then stated that the purged volume had lost its
disks, and refused `rebuild discard-volume`. A record of which no node reports any segment or hint now stays unconfirmed, with the reason that it may have been deleted.
The cost is one `rebuild accept-volume` for a volume that has really lost both replicas. The tests are `VolumeOfADisplacedPurgeStaysInDoubtUntilItIsDiscarded` and
`SegmentedVolumeStaysInDoubtOnlyIfNoSegmentIsReported`. At first only the first segment stayed unconfirmed. A tester showed that the next rebuild took the
other segments' records for reports, and confirmed the volume (`VolumeOfTwoSegmentsStaysInDoubtThroughALaterRebuild`).

Below feature level 3 a deletion waits for both members. A server of an earlier release stores neither hints nor snapshot summaries, and a new controller cannot change that.

**Cost.** A deletion is `pending` while only one server is up, or while both members are silent and neither has stopped. A purge writes the node metadata of four servers instead of two.

**Tests.** `HintTest.Purge*`, `test_purge_outlives_etcd_while_a_former_member_is_away`, `SnapshotSummaryTest.DeletionOutlivesTwoLossesOfEtcd`, `test_deletions_that_a_member_has_missed_outlive_etcd`, and the simulator's
`revived_volume` and `revived_snapshot`.
