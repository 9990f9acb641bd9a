# A leader that no server reached kept its leadership

**Found by** a tester of the operator's procedures, who followed "A control host is lost". The restart of the surviving
controller handed the leadership to the new one, whose address no server knew. All six running servers were listed as
down, and nothing failed over after a crash. A partition between the leader and the servers did the same, and so did
placement.

**Cause.** The election depended on etcd alone.

**Fix.** Each renewal publishes how many nodes have sent the leader a message in the last 4 s. Nodes without a leader ask
all addresses in turn, so a standby sees them. It campaigns once those that have asked it for 2 s are more than twice the
leader's count. This is an ordinary takeover, with its fence and its wait for leases. The manual now starts the new host's
controller and placement only after the servers and the API know their addresses.

| Option | Why not |
|---|---|
| A leader without servers steps down | The leadership would alternate for as long as a zone's servers are down, and each takeover interrupts the operator's calls |
| Only a leader with no server at all is replaced | One server in the leader's rack would keep the zone without failover |
| Any higher count wins | While a leader loads or rebuilds, both processes see all nodes, and noise would replace it |
| The count is in the leader's key | Earlier releases derive the fence key from that value, and would not delete it |
| "Not the leader" carries an address | It does not help in a partition |

**Cost.** A second key in each renewal. A leader that a third of the servers reach keeps its term. So does one of an earlier
release, which publishes no count. Until the
takeover, the isolated leader records events that its servers are down. It has no mirror that is up, so it commits no failover.

**Placement without a standby.** The first fix left a placement leader in place if its only alternative was the controller's stand-in, and writers then got no
grants. The stand-in now counts the nodes that have a session with the controller, and takes over once the leader's count has been zero for 2 s. Without that wait, the failure of most
servers would depose a sound leader, because the two counts expire at different moments. Any placement process used to displace a stand-in at once, so the two would have
alternated. This stand-in publishes its count, its nodes keep probing placement, and a placement process returns once one of them reaches it. A fixed hold-off
was rejected, because every attempt to return would interrupt the grants. It needs feature level 3, since earlier servers do not probe. Its cost is that
servers keep trying placement during an outage.

The stand-in first had the standby's rule. With 2,200 synthetic servers on starved threads, it then deposed a reachable leader five times in 90 s, because sessions with the controller
outlasted those with placement. Creates wait while the stand-in leads, so a leader that a few servers reached then stayed, and the other servers got no grants.

The counts alone cannot tell a partition from an overload, but two other facts can. A leader that lags publishes an extension of its takeover delay, and a burst of reconnections ends by itself. The stand-in
therefore replaces a leader that fewer than half of the servers reach after 15 s without such an extension. Placement returns once half of them reach it; with the earlier rule, the few would have brought it back at once.
The run with 2,200 starved servers was not repeated. Servers that starve for over 15 s beside a leader that does not lag would still depose it, and creates then wait until they recover.

**Tests.** `FallbackIssuerTest.ReplacesAPlacementLeaderUntilTheNodesReachItAgain`, `LeavesAPlacementLeaderWhileTheNodesFailAndReturn`,
`LeadershipTest.StandbyReplacesALeaderThatNoServerReaches`, `StandbyReplacesALeaderThatFewServersReach`, and
`PlacementServiceTest.StandbyReplacesALeaderThatNoServerReaches`. Two more in `LeadershipTest` show that the leader stays
when half or all of the servers are silent.
