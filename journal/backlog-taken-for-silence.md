# An overloaded controller took its own backlog for silence

**Found by** `controller-scale`. After a link cut at 6,000 servers, the controller declared running servers down, and the zone
was not healthy two minutes after the heal. This is fixed only in part.

| Cause | Fix |
|---|---|
| A node that got no frame for 2 s reconnected. It was then down after 1 s, though its registration was in the backlog | While frames are 1 s late, and for a grace period afterwards, a node without a session is not judged unless its process has exited |
| The silence of a newly registered node counted from the detector's clock, which lags by the backlog. Its first heartbeat could not arrive in time | It counts from the sending of `Registered` |
| A grace period began on that clock too, so it could end before the nodes had noticed its cause | It begins on the real clock |
| All nodes left a leader that fell 2 s behind, and their registrations added to the backlog | A leader with a backlog repeats each node's last lease once a second. That grants nothing new, and servers of every release accept it |
| A registration that took over 2 s was abandoned and repeated, with a new handshake | From its second timeout on, a link waits 10 s for a peer that has answered the handshake. A paused or unreachable leader answers none |
| The 20 ms limit on a network thread's frames applied to each posted batch, and not to the loop's iteration | The batches of an iteration share it |

**A fix that added to the storm.** The [replacement of an unreachable leader](leader-that-no-server-reaches.md) first deposed an
overloaded one, which had heard 187 of 1,800 nodes in 4 s. A leader with a backlog now publishes no count.

**Cost.** A server whose connection was reset, and that then died, is not failed over while the backlog lasts. Silent servers with an open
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

## What is left

- A leader with that little processor time still misses renewals, and each takeover makes all nodes register again. A longer takeover
  delay would lengthen every stall after a controller's crash, so it was not tried.
- Unfinished TLS handshakes are invisible to the failure detector. While the servers first connected, 3 of 11 runs had 17,000 to 54,000
  needless failovers, one of them with the old build. The likely cause is a gap of 1 s between registrations, which ends the grace period.
- A registration from an abandoned connection can be handled after a later one. It ends the node's session, and logs wrongly that
  its disk is older than it was.

**Tests.** `LeadershipTest.ServersKeepTheirSessionsWithAnOverloadedLeader`, `ServerThatCannotRegisterWithAnOverloadedLeaderIsNotDown`,
`BacklogAfterARegistrationIsNotSilence`, and `LeaderLinkTest`. The limit for each iteration has no test of its own.
`LeadershipTest.ServerWhoseHandshakeIsStarvedIsNotDown` is the expected failure.
