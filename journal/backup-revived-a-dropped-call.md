# An old backup revived the key of a dropped call

**Found by** the simulator (seed 50158024 of 599e6f80), once in about 150,000 seeds.

**How it showed.** An attach committed and timed out, and a backup of etcd held it. etcd was lost before any server had stored the attach, and a rebuild without
the backup dropped it. After a second loss the backup was restored, and the repeated attach got `ABORTED`. A directed test showed a worse case: a repeated rename succeeded without renaming the volume.

**Cause.** The rebuild put the servers' later config into the backup's record and kept its idempotency keys, although the config did not descend from that record.

**Fix.** The rebuild drops a record's keys if an earlier rebuild lies between the record and the config. That shows as a jump of the version by about `kCounterGap`, so nothing new is stored.
The manual already lists idempotency keys as lost in a rebuild. The keys of a backup that no rebuild has followed are kept as before.

**Rejected.** Accepting `ABORTED` in the simulator would have hidden the false success. Comparing `change_count` misses the case in which another change follows the first rebuild.

**Test.** `RebuildTest.RepeatsCallsThatARebuildAfterTheBackupHasDropped`.
