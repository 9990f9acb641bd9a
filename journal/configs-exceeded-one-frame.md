# A shard's configs did not fit into one frame

**Found by** a code review, and by a tester of the operator's tools.

**How it showed.** One tenant had six volumes of 1,024 segments with 16 labels each. After a loss of etcd no server could report, so the
rebuild never ended. A server that was away while those volumes were purged could never register again.

**Cause.** `Register` and `Registered` hold all configs of a shard, and a frame holds 16 MiB. The refused frame was sent again unchanged.
An inventory for placement had no bound either. A config update was bounded by count alone, and a burst of them could pass the limit of
unsent bytes, which closed the connection.

**Fix.** `FragmentingConnection` carries a larger message in parts of 1 MiB, on all of a server's control connections. Each part restarts the
sender's timeout and the rebuild's quiet period. Smaller messages are unchanged, so it needs no feature level. For a server of an earlier
release, an oversized `Registered` also loses the labels of tombstones and later segments. Config updates are divided by bytes. Configs
wait as ids while the connection is full, and no lease overtakes them.

**Rejected.** Sending the rest of `Registered` as updates would let a replica with an old disk rejoin before its config has been checked.
A larger frame would still have to arrive within one timeout.

**Cost.** The receiver holds and parses a whole message at once. A server of an earlier release still cannot send more than 16 MiB to a
rebuild, and has to be upgraded then. No controller can change that: the old server refuses to send the frame, and its protocol has no way to ask for part of its configs.
`LargeMessageTest.RebuildIsExpectedToLackTheVolumesOfServersWithoutFragments` is the expected failure, with scripted nodes that behave like such a server.

**Tests.** `LargeMessageTest`, and `PlacementServiceTest.ReportAboveTheSizeOfAFrameIsApplied`.
