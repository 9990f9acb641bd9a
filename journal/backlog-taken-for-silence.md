# An overloaded controller took its own backlog for silence

**Found by** `controller-scale`. After a link cut at 6,000 servers, the controller declared running servers down, and the zone
was not healthy two minutes after the heal.

| Cause | Fix |
|---|---|
| A node that got no frame for 2 s reconnected. It was then down after 1 s, though its registration was in the backlog | While frames are 1 s late, and for a grace period afterwards, a node without a session is not judged unless its process has exited |
| The silence of a newly registered node counted from the detector's clock, which lags by the backlog. Its first heartbeat could not arrive in time | It counts from the sending of `Registered` |
| A grace period began on that clock too, so it could end before the nodes had noticed its cause | It begins on the real clock |
| All nodes left a leader that fell 2 s behind, and their registrations added to the backlog | A leader with a backlog repeats each node's last lease once a second. That grants nothing new, and servers of every release accept it |
| A registration that took over 2 s was abandoned and repeated, with a new handshake | From its second timeout on, a link waits 10 s for a peer that has answered the handshake. A paused or unreachable leader answers none |
| Unfinished TLS handshakes were invisible to the failure detector | The network reports how long its oldest handshake step has waited for the process, and 200 ms count as a backlog. A handshake's own age would also count a peer that has gone silent |
| The 20 ms limit on a network thread's frames applied to each posted batch, and not to the loop's iteration | The batches of an iteration share it |

**A fix that added to the storm.** The [replacement of an unreachable leader](leader-that-no-server-reaches.md) first deposed an
overloaded one, which had heard 187 of 1,800 nodes in 4 s. A leader with a backlog now publishes no count.

**Cost.** A server whose connection was reset, and that then died, is not failed over while the backlog of frames or handshakes lasts. Silent servers with an open
connection, and processes that exit, still are. A node can wait 10 s for a slow leader that then pauses.

## Measurements

The runs had 1,800 servers and 300,000 volumes, on a shared 32-core machine at load averages of 50 to 95. From the link cut on, both
controllers were stopped for 40 of every 60 ms. One measurement gave the leader's main thread 0.13 cores, about half of what it used when idle.

| Build | Outcome |
|---|---|
| Before | Eight changes of leader in 150 s, and not healthy two minutes after the heal |
| With the fixes, except for the link's timeout and the withheld count | The same outcome |
| With all fixes, two runs | Five and two changes of leader, no failover, and healthy about 60 and 50 s after the heal |

The first two rows are one run each, and the machine's load varied. The run at 6,000 servers was not repeated.

These runs preceded the fix for handshakes. While the servers first connected, 3 of 11 runs had 17,000 to 54,000 needless failovers, one of them with the old build.
Starved handshakes are the likely cause, but the throttled runs were not repeated. The same runs led to the fixes for a [lagging leader](lagging-leader-lost-its-term.md) and a
[delayed registration](delayed-register-ended-a-session.md).

**Tests.** `LeadershipTest.ServersKeepTheirSessionsWithAnOverloadedLeader`, `ServerThatCannotRegisterWithAnOverloadedLeaderIsNotDown`,
`BacklogAfterARegistrationIsNotSilence`, `ServerWhoseHandshakeIsStarvedIsNotDown`, `ThreadedNetworkTest`, and `LeaderLinkTest`. The limit for each iteration has no test of its own.
