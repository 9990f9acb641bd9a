# Long names displaced the snapshot summary

**Found by** a reading of the code, and then shown by a unit test.

**How it showed.** With hundreds of snapshots and a config of nearly 3,250 bytes, a member stored its record without the [summary](etcd-restore-served-a-deleted-snapshot.md). After a restart of the members,
a loss of etcd could therefore list a deleted snapshot again.

**Cause.** Every record was held to 5,200 bytes, which is the store's limit for a replica of one chunk. Any larger replica has 7,000 bytes in the manifest.

**Fix.** A record may use its own replica's limit for the summary. The smaller of the stored size and the config's size counts, because a replica can be undersized, or give up the reservation of a resize.
The ids of 255 snapshots and the ranges of 50 rebuilds now fit beside a record whose every other field is maximal. The disk format is unchanged.

**What remains.** With such names, the summary can still be omitted for a volume of at most 256 KiB, or if it also lists hundreds of deleted ids, which takes an earlier rebuild without a summary.
Nothing was built for these. More room would change the size of the manifest, and so the disk format. A `pending` deletion would not help a config that grows afterwards, and the controller does not know the size of the rest of a member's record.

**Tests.** `RecordLimitTest.SummaryIsStoredBesideTheLongestNames` and `ReplicaRecordTest.SummaryUsesTheLimitOfAReplicaOfSeveralChunks`. The expected failures are
`ReplicaRecordTest.LargestRecordOfOneChunkIsExpectedToLackTheSummary` and `ReplicaRecordTest.LargestRecordWithHundredsOfDeletedIdsIsExpectedToLackTheSummary`.

**Cost.** Such a replica's record can take 7,000 bytes instead of 5,200, within the limit that its store already had.
