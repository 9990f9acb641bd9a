# Thin zones asked for sizes where data was meant

**Found by** two independent testers, and the purges for re-mirrors and writes by reading. None needs a fault.

| Case | Cause | Fix |
|---|---|---|
| A create got 503 for ever beside a deleted volume | The controller judged by provisioned space and saw no need to purge. Placement also judges by physical room, and the difference looked like a reservation that would expire | Both use `DiskUsage::compute_free_bytes`. The create purges, or is refused |
| A clone stayed pending | The new holder of its origin reserved the whole size, although placement had admitted it thin | The origin is created like a thin member |
| A reserved standby was never made | Its grant did not let the target be thin | It does in a thin zone, and the standby also grows thin |
| A waiting writer's re-mirror purged too much, or nothing | It needs room for its data, and the purge selected for its size | Placement states the room that it needs |
| A write, a snapshot, a revert or a fetch on a thin disk purged volumes that freed too little | A purge was credited with the volume's size | Servers report what each deleted member stores, and which account limits their disk |
| A disk that was low on snapshot space waited for a thin former member's release | It expected the member's size back | It expects the committed bytes |

Creating the origin unreserved at once would not work: an unreserved replica takes no snapshot.

**Compatibility.** The new fields are optional. For a server of 0.5.0, the controller selects by size as before.

**Cost.** A reserved standby in a thin zone holds no physical space for chunks that its volume has not written, like a member there.

**Tests.** `ThinPurgeTest`, `ServerSnapshotTest.OriginNeedsRoomOnlyForItsDataInAThinZone` and `StreamingStandbyTest.ReservedStandbyIsThinInAThinZone`. The last row has no test.
