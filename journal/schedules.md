# Schedules

**Problem.** Tenants needed a loop of their own for periodic snapshots and backups, with a token that never expires and their own rule for what to delete.

## What is stored

| Option | Result |
|---|---|
| A record of the last run for each volume and schedule | Up to 140,000 further keys for a new leader to load, a second commit for each snapshot, and a collector for them |
| **Only the schedule. The snapshots themselves show what is due** | Chosen. A run is due if no snapshot with the schedule's mark lies in the present period, so a change of leader needs no handover |

The price is paid by backups. A new leader does not know which snapshot was backed up last. It hands out each newest one again, and the job finds its result in the store by its idempotency key. Until then
it keeps one snapshot more, because that may be the base of the next incremental. The age of backups restarts with the leader, which can delay `late` by two intervals; a failing job shows at once, and raises the same alert.

No clock decides a deletion. Retention orders by snapshot id, and "due" asks for a snapshot in the present period and not for a later one, so that a clock which once ran ahead stops nothing.

## What it may delete

A prefix of the name would have needed no new field, but a tenant can choose any name. The mark is in the snapshot's label, which the servers store too, and in the backup's manifest. A deletion carries the volume's revision,
so it is void if a call has given the name to another snapshot, or begun a revert, since it was decided.

A restore of etcd can bring back a deleted schedule, which would rotate out the snapshots that the tenant meant to keep. The mark therefore includes a salt that backups of etcd omit. Each restore leaves up to `keep`
snapshots of a volume for the tenant to delete, which is the safe side.

One function decides for snapshots and backups, and for single volumes and groups: only a run that is intact in every volume counts. Counting for each volume would let one volume rotate out its part of the
last whole group while another's backups fail.

**Wrong guess.** Counting over the group's present volumes looked sufficient. A tester deleted one volume, and the runs of the others then rotated out every whole group. Comparing a run's number of volumes with its
holders would spare the runs from before a volume was added, but cannot tell a departed volume from a part that has failed or is being deleted. A group's mark now depends on its volumes, so any change leaves `keep` runs to the tenant.

**Second wrong guess.** An undelete gave the group its former volumes and so its former mark. The next run, in which the undeleted volume lags behind the others, then rotated out the last consistent one, within a second
with `--keep 1`. The mark now includes a count of each volume's undeletes. No existing state could replace that count: the runs in between show the gap, but the tenant may delete them, and the backups' retention does not see them.
The count is only in etcd, whose loss changes the mark anyway. A volume that loses and regains its label does not lag, so that case needs no count.

The same tester raised `keep` during a long backup, whose job then deleted by the earlier count. A job now checks the schedule's revision after its backup, and is repeated if that has changed.

Two more finds: a group revert that one volume had refused could not be repeated, because the schedule had meanwhile deleted its snapshot. Marking all volumes until all have reverted would need a further commit and a way to clear
the mark, so a schedule instead keeps the snapshot of each volume's last revert. And two volumes can share a series of backups, whose name has 32 bits, so retention also compares the volume's id.

A degraded volume gets no scheduled snapshot. It would stay pending, refuse the tenant's own, and add commits to a storm.

## Cost

The leader scans the tenants' volumes in slices of 2,000 records. An index by label would save the scan but not the test of each selected volume, and would cost every change of a record.
Single runs of the development build, four servers in memory, at a load average of 80:

| Case | Time |
|---|---|
| The first snapshot of one volume, until `schedule show` has it | 0.7 s |
| ... of 5,000 volumes, with 64 calls at once | 5.8 s; the slowest API call meanwhile took 43 ms |
| Snapshots and backups of 200 blank volumes of one tenant, two jobs at once | 19.5 s |
| The leader's processor with three idle schedules over 5,000 volumes; without | 5.8%; 1% |

That scan would have taken about a quarter of a core in a full zone, so the pause between passes is now four times a pass's length. That change was not timed.

## Lateness after a change of leader

After a change of the controller's leader, the age of a schedule's backups counts from its newest snapshot.

## Details and rare cases

- If a group returns to the same volumes through their labels alone, the schedule rotates its earlier runs again. After an undelete it keeps them.
- Another API instance takes over a backup after 15 s of silence.
