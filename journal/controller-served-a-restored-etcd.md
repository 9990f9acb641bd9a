# A controller served a restored etcd before it knew of the restore

**Found by** independent testers, in five cases that followed the manual: `etcdctl snapshot restore`, start the controllers, `bulkhead rebuild start`.

**How it showed.** An outdated replica served as `healthy`, a force-detached host wrote again, a live attachment ended, and a revived schedule deleted snapshots and backups.
Neither kind of restore said that it had turned the witness timeout off, or had brought back an old encryption default.

**Cause.** `rebuild start` needs a serving controller. Until then each call or failover raised a restored record's version, and the rebuild ordered configs by version alone.
Only `etcd backup` omitted the schedules' salt and the witness timeout, so a snapshot of etcd kept both.

**Fix,** in three layers.

1. `bulkhead etcd mark-restored` runs before the controllers start. It applies the same operations as `etcd restore`, and ends a running term. Every full rebuild deletes the salt and the witness timeout too.
2. A new leader detects `etcdctl snapshot restore` by itself. We first assumed that no restore can be told from a restart. But each revision takes a Raft entry, and that command keeps the revision and starts a new log.
   The cluster id is no evidence, because it is a hash of the members' addresses, and the Raft term may be the same. `controller/restored-raft-index` stores the new origin, so that the restore is detected once. No existing key relates the log to the revision.
3. An image of etcd's disks still looks like a restart, so its harm is limited:
   - Configs are ordered by epoch, attachment number and version, and the later attachment is kept even if the other side has the later epoch.
   - Two pairs in one epoch leave the record unconfirmed until `rebuild accept-volume`. The flag `has_conflicting_config` is stored, because a resumed rebuild would otherwise adopt each pair in turn, and the operator needs the reason.
   - A starting server reports its epochs and attachment numbers, and no server accepts a lower attachment number in its epoch.
   - Expiry and retention wait until both members have registered. At first scheduled backups did too, and an independent tester found that one dead member then stopped them.
     They now need one member, and delete nothing until both have registered. A purge for space waits for one, because the other may stay down for the whole failure that needs the space.
   - A volume that a server holds and etcd lacks is unavailable, not missing.

`etcd restore`, `etcd mark-restored`, `rebuild accept` and `status` now name the two settings.

**What remains.** After an unmarked image, a former member that starts alone can serve old data until a current one registers, and two failovers give it the later epoch. Nothing distinguishes that from a power loss.
Entries without a revision, such as confirmations of leadership, lengthen the new log by a few a second. Layer 2 therefore misses a restore whose placement service has run alone for about as long as the zone had run before.

**Cost.** One status request for each term. `rebuild start` now ends the retention of earlier scheduled snapshots, and turns the witness timeout off.
A zone whose etcd was restored with `etcdctl` under an earlier release may rebuild once more at its upgrade.

**Tests.** `UnmarkedRestoreTest.*`, `ScheduleTest.DeletesNothingFromBeforeARestoreOfEtcd`, `ScheduleTest.StartsNoBackupBeforeTheMembersHaveRegistered` and `test_etcd_restore.py`.
