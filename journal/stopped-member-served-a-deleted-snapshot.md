# Members that were stopped during a deletion served the snapshot

**Found by** a review of [the fix for former members](former-member-vouched-for-a-deleted-snapshot.md), and then shown on real programs. Both members were stopped,
`snapshot delete` succeeded, and they started again while the controllers were down. An attachment then read the snapshot.

**Cause.** Two members without a lease vouch for each other, but a deletion does not wait for a member that has stopped. A member that registers again
also gets its lease before the plan that deletes the snapshot, because the plan answers its report.

**Fix.** A server serves a snapshot only after a plan has listed it since the server's start. Its lease counts for the snapshot only after a plan has listed it since the last registration.

**Rejected.** Refusing until the first registration, which leaves the time between the lease and the plan. Refusing after every registration until the plan arrives,
which would stop all readers if the new controller failed in between.

**Cost.** If a member restarts during an outage of the controllers, the snapshots of its pairs are not read until a controller returns.

**Tests.** `test_members_that_were_stopped_during_a_deletion_serve_no_snapshot` and `ServerSnapshotTest.LeaseCountsForASnapshotOnlyAfterAPlanHasListedIt`.
