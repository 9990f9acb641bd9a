# A refused resize wrote to etcd without being charged

**Found by** a tester of two fixes that were written at the same time. A loop of PATCH calls with limits and a size above the quota wrote
401 MiB to etcd in 47 s, and no call was throttled.

**Cause.** The commit of [a refused resize's limits](refused-resize-dropped-limits.md) did not charge the [tenant's limit](one-tenant-filled-etcd.md).

**Fix.** It is charged like any other change. Two other commits are not charged: a migration's handover, of which each charged attach allows
one, and the repair of a handover that a rebuild has lost.

**Cost.** None.

**Test.** `RecordQuotaTest.LimitsOfARefusedResizeCountAsWritesToEtcd`.
