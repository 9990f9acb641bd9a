# Moves for snapshot space never ended

**Found by** a tester of the fixes of placement, in two forms.

| How it showed | Cause | Fix |
|---|---|---|
| An idle zone that was 81% full moved volumes without end | Gathering spare room filled a server beyond 96%. That server reported low space for snapshots, and moved a volume into the gathered room | Once any node has reported low space, gathering leaves 5% of each target's disk free |
| With four shards, a write waited while its mirror moved between two full servers | A target had to keep 5% of one shard's capacity, but servers compare with the whole disk | The margin is 5% of the disk |

An unconditional margin was rejected, because a nearly full zone without snapshots could then keep no room for its largest volume.

**Cost.** A nearly full zone with snapshots may keep no such room, and then makes it after the failure. Each new placement leader can cause one needless move and its reversal for each target that it fills first.

**Tests.** `MovesTest.GatheringAndSnapshotSpaceDoNotUndoEachOther` and `SnapshotRoomTest.MarginIsAPartOfTheWholeDisk`.
