# When a deleted volume may be purged

A purge cannot be undone, so it needs positive evidence, like any other deletion. The first version guessed twice.

**The clock.** Expiry ignored a forward step within one term. With wall-clock steps, 3 of 1,500 simulator seeds still purged a volume seconds after
its delete. A step back before the delete, or a new leader with another clock, was enough. Counting 24 hours of one leader's monotonic time would
keep a tenant's data for ever in a zone whose leader changes daily. The deletion time now ignores steps too, and a new leader waits 15 minutes.
A clock that stays wrong for longer still shortens the period.

**Space.** When placement said `no_space` and the records showed room, the controller assumed hidden use, and purged the oldest volumes.
Placement says the same when its targets flap or do not report, so zones that were 11% and 17% full lost volumes. A guard on the largest
possible pair missed the second case. Placement now reports each node's free bytes, and the guess is gone. The first attempt used the last
periodic poll, and refused 5 of 9 creates that followed a snapshot's growth at once. A refused create now asks again.

**Labels.** The largest labels made a config exceed what a replica's record holds, so servers ignored it, and the volume could not be
attached. Keeping labels only in etcd would lose them in a rebuild. They now do not count against that limit, and a record omits them in the rare
case that they do not fit.

## The exact rules of a purge for space

| Cause | What is purged |
|---|---|
| 24 hours have passed on the controllers' clocks | The volume. A new leader first waits 15 minutes, in which a wrong clock can be corrected |
| A create or resize would fail with `zone_full` | Enough volumes on the disks that lack space: the caller's own first, then the oldest |
| A create, re-mirror or drain finds no servers without a deleted volume of its [spread group](../docs/internals/recovery.md#spread-groups) | Those volumes |
| A re-mirror or drain of a live volume waits with `no_space`, `space_reserved` or `making_room` | Likewise. The controller asks `placement` twice a second, so this needs `placement` to run |
| A write waits for [snapshot space](../docs/using/snapshots.md#quotas-and-space) | The oldest on that disk, until the write fits and 1% of the shard's capacity is freed |
| A new snapshot or a revert would be refused for lack of space | Enough on all members' disks, and for a snapshot up to 4% of the disk. The call waits for that |
| A new member lacks the space to fetch a volume's snapshots | Enough on its disk for all of them |
| A deleted volume has to leave a server that is being drained and has no live volume left, and no other server has room, or its spread group forbids those that have | That volume |
| A tenant has more than 10,000 deleted volumes, and more than its quota of volumes | Its oldest |

A purge for space needs a shortage that the records or the servers' reports show, so a server that only fails to report causes none.
Space that `placement` has only reserved causes none either: the request or copy waits until the reservation is in a report, or expires after 5 s.
A drain, a deleted volume's own copy, and a copy that waits with `spread_group` purge nothing while a server that could take the copy
is down or in maintenance, except for a live volume that has had one copy for a minute. If that server will not return, remove it, or purge a deleted volume with `volume delete --purge`.
A request that would not fit even without any deleted volume, or that the live volumes of its spread group forbid, purges nothing. A reserved standby
counts as a third replica, also for a clone or a resize. A volume counts with
its [releasable bytes](../docs/operating/disks.md#accounting), which include its snapshots and leave out what its clones pin. The servers report those twice a
second. While a [rebuild](../docs/operating/etcd-recovery.md) is not
accepted, nothing is purged. A purge does not hold back writes or copies, so a request can still fail, or a revert stay pending, if they take the freed space first.

Once a revert has purged, other reverts on its disks wait until it has ended, and creates and resizes 1.5 s longer. Reverts also run one at a time on a disk that has
deleted volumes and less free space than the sizes of the reverting volumes. A revert whose members do not answer holds up the others for 5 s.

A resize that moves a member needs room for its snapshots too. A clone that has to fetch its snapshot counts the data of all the source's snapshots, up to
the snapshot's size. If it has several segments, the controller purges only if the clone then fits however `placement` chooses, which can take more space than the
best layout. If such a create is refused, purge
deleted volumes with `volume delete --purge` and repeat it.

A move that no writer needs leaves a waiting revert the space that was purged for it.
