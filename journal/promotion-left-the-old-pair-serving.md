# A promotion left the old pair serving

**Found by** a tester of the documented limits.

**How it showed.** After `volume promote`, both the promoted copy and the two former members acknowledged writes, each pair for its own
host. A partition of the members and their host was enough. So was their return while no controller answered, or after a loss of etcd and
before the promoted copy's servers.

**Cause.** A pair serves without a controller, and the promotion took two silent members for lost. A restarted pair rejoined on a
timeout, and a rebuild took the word of any two members that held the same config.

**Fix.** A pair needs both members, so it is enough to stop one.

- A promotion is refused unless one member is up or has stopped. A member has stopped if the controller saw its process exit and it has
  not registered since, or if its disk was replaced or removed. The exit is stored in the node's record, so it outlives the leader. It counts
  only at feature level 3, where a restarted server waits for the controller.
- A member that is up may be cut off a moment later. The operation therefore names the former members, and completes only when one has
  stored it or has stopped. An attach and a detach wait for it, and a second promotion inherits those members.
- A rebuild confirms no pair with a member that has restarted since a controller checked it, until `rebuild accept`. `Register.is_restart`
  alone was not enough, because the process has registered by the time that a late server resumes the rebuild. Servers list their
  unchecked replicas instead.

**Rejected.** A lease for healthy pairs would close all three cases, but a controller outage would then stop all I/O.

**Why a false forced removal cannot be covered.** Take two runs in which the controller hears nothing from the members and their host.
In one they are powered off, in the other cut off. Everything outside the partition sees the same, so the promotion completes in both or in
neither. Inside the partition, the second run equals one in which the control plane is down and nothing was promoted, where the pair has to
serve. Only knowledge from outside the network separates the runs, so `server remove --force` says that the server must be powered off.

**Cost.** After a power loss of both members, a promotion needs one forced removal. So it may after two crashes: under load,
the independent check had a killed server whose exit was not seen, probably because unread data turned its FIN into a reset. After a loss of etcd, the volumes of restarted servers wait for
`rebuild accept`, which after a power loss of the site is all of them.

**Tests.** `PromotionTest`, `RebuildTest.PairWithARestartedMemberWaitsForTheOperator`, `test_pair_that_a_promotion_replaced_never_serves_again`, and the
models `hints` and `rebuild` with `TRUST_SILENT_MEMBERS` and `TRUST_RESTARTED_MEMBER`.
