# A snapshot's read failed while a former member had its block

**Found by** an independent tester, on real processes.

**How it showed.** One member had a rotten block in a snapshot, and the other was stopped. The new member fetched the snapshot with an error marker. A read then failed with EIO, and succeeded again once the
former member was back. A read of the volume waits in that state.

**Cause.** A member answered `DATA_LOSS` for any bad block of a snapshot, and the client failed the read once both had done so. Nothing asked whether a former member might hold the block.

**Fix.** The controller now names the possible former holders also to a member that reports a damaged snapshot. While one of them has not been shown to lack the block, the member answers `ABORTED`, and the client
asks again every second. The holder's return ends the backoff of the fetch, which otherwise grows to an hour. `volume explain` names the absent server, and `BulkheadSnapshotsUnavailable` fires.

| Option | Why not |
|---|---|
| Answer `UNAVAILABLE` | The client closes the connection and backs off for that, which holds up the reads of intact blocks. A client of release 0.5.0 treats `ABORTED` in that way, so it waits too |
| Hold the request on the server | The other member may have the block, and the client's timeout would close the connection |
| Wait while `retained_node_id` is set | It covers only the blocks of the volume's head |

**Cost.** In a pair that has had a cutover, the read of a block that is really lost fails a second later. It takes 10 minutes if a running former member lacks the whole snapshot, or under a controller of release 0.5.0.

**Tests.** `AbsentSnapshotHolderTest` and `ReadThatAwaitsTheRepairOfASnapshotHoldsUpNoOtherRead`.
