# One tenant's calls filled etcd

**Found by** a tester of the outside dependencies.

**How it showed.** A tenant changed the limits of four volumes with 1,024 segments in a loop. Each call wrote 7.6 MB, and etcd reached its
quota, which stops failovers.

**Cause.** Every segment's record repeated the volume's labels, etcd keeps revisions for up to ten minutes, and nothing limited the rate.

**Fix.** From feature level 3, only the first segment has the labels. `RecordWriteLimiter` charges each change with the bytes of all records
that it rewrites, and refuses a tenant that has passed 1 MiB/s after a burst of 128 MiB. Ending an attachment and deleting a volume are
charged and never refused. A detach without effect can be refused, or a loop of those would have no limit.

That limit was for each tenant, so about a dozen of them could still fill etcd, and its refusal was a 403, which clients take as final. The tenants' backlogs
now drain at equal rates that add up to at most 4 MiB/s, and a tenant's burst is what the others have left of 512 MiB, but at least 64 KiB. The
refusal is 429 `throttled` with the delay in `Retry-After`. A migration's handover, and the skip of a lost one, are charged to the volume's tenant.
A tester of the clients found that the detach of a migration's second host was refused, because it changes no attachment number. It now counts as the end of an attachment.

**Rejected.** One bucket for the zone would let a few tenants fail everybody's calls. Charging every published record would let a mass failover use up a tenant's allowance and block its attaches. A 503 would
count towards the API's circuit breaker, and so fail other tenants' calls.

**Cost.** Each segment's record still lists the snapshots, so a volume with 1,024 segments and hundreds of snapshots can be changed only
about once a minute, and gets a snapshot less often. A label that only later segments' servers had stored is lost with etcd.

**Tests.** `RecordWriteLimiterTest`, `RecordQuotaTest.MigrationsOfAThrottledTenantEndAndTheirHandoversAreCharged`,
`RecordQuotaTest.TenantThatWritesTooMuchToEtcdIsRefusedAloneAndMayStillRelease`, and
`SegmentsTest.OnlyTheFirstSegmentHasTheLabelsAndARebuildKeepsThem`.

## Details and rare cases

- All tenants together may write 4 MiB/s after a burst of 512 MiB, which comes to 2.8 GiB in the ten minutes for which etcd may keep a
  revision. They share that rate equally. A tenant's burst is at most what the others have left, and at least 64 KiB, so those that write
  most are refused first.
- The controller runs calls for 10 ms at a time and then attends to its leases. Calls that have to wait are taken from the tenants in turn.
  Placement limits the cost of each tenant's status requests, such as `volume explain`, apart from the operator's.

- **The shared rate.** A change rewrites the record of each segment, and each record lists the volume's snapshots. All tenants together may write 4 MiB/s after a burst of 512 MiB, which they share
  equally, so those that write most are refused first. Calls that have to wait are taken from the tenants in turn.
