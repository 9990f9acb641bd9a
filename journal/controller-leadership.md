# Leadership and commits on etcd

## Election

The controller and placement need a standby that takes over in about 2 s, and safety that depends
on no clock.

| Option | Outcome |
|---|---|
| An etcd lease on the leader key | Not built. It needs a keep-alive stream and a watch through the JSON gateway, and a model of both in the simulator |
| One key, rewritten by the leader, whose revision is also the fence | Rejected on paper: each renewal would invalidate the transactions in flight |
| A rewritten key, and one fixed fence key | Rejected on paper: after a restore, a new term can get the revision that an old leader still holds |
| A rewritten key, and a fence key named after the term | Chosen |

A standby counts only successful polls toward the 1.6 s delay, and renewals do not wait for each
other. In the simulator, a 30 s outage followed by 60 s at 0.2 to 1.8 s per request changes no leader.
On real processes with 1,000 synthetic servers, all had a lease again 2.8 s after the leader was
killed (one run): the delay, a poll, and the new leader's 1 s wait.

## Transactions that time out

A timed-out transaction may commit later, after a newer write of the same record.

| Option | Outcome |
|---|---|
| End the term at each timeout | Safe, but a slow etcd then causes takeovers |
| A revision condition on every record | Needs each record's revision in memory, and a read of up to 128 keys to learn an outcome |
| One condition on a key per transaction slot | Chosen: two conditions per transaction, and one read to learn an outcome |

`RecordWriterTest` runs 300 writes of one key with half of the requests lost or late, and checks that
each commits once and in order.

## Rebuild after a restore

The design verified each volume separately, as its members reported. But a lease covers a whole node:
a former primary with one unverified volume would get a lease, and could serve stale reads of it.
The rebuild is therefore a separate mode in which the whole zone waits for all known servers. The
cost is that one dead server holds up the control plane until an operator removes it; paired volumes
serve meanwhile. Because the servers correct the records, a backup need not be of one revision.

Volume ids are random because any counter would go back with the restore.

## Confirming by a write

etcd 3.4.23 can answer a linearizable read from a paused member's old state (etcd issue 20418; simulated
here, not reproduced on etcd). Rewriting the leader key would fix that, but would add a revision for every
batch of leases and of API reads, which etcd keeps for five minutes. A fenced deletion of an absent key is
applied through the Raft log and adds none.

The client repeats reads but never transactions, and etcd silently drops a proposal that it forwarded to a
failed Raft leader. Leases last one second, so a confirmation is sent again after 250 ms.

The same stale member could give a new leader old records. Its reads must now come from at least the
revision of its election.

Three alternating runs on a heavily loaded machine, with 400 sequential `GET`s of a volume each:

| | Range read | Transaction |
|---|---|---|
| Median latency | 3.5, 4.5, 4.1 ms | 4.8, 6.4, 6.1 ms |
| Longest read of a degraded volume after etcd's leader is killed | 0.12, 0.14, 2.54 s | 2.59, 0.59, 0.52 s |

The second row varies more between runs than between the methods. The two programs differ in more than this change.

## Details and rare cases

- A leader whose timers, frames or TLS handshakes are 200 ms late or more publishes four times that lag for the next 10 s, and the standby
  adds it to the 1.6 s, up to a total of 8 s. A leader that is short of processor time thus keeps its term. It is replaced once its delays
  beyond the 1.6 s add up to 6.4 s, and that sum starts again after 10 s without one, and with each term.
- The leader publishes how many nodes it has heard in the last 4 s, and the standby takes over if more than twice as many have kept asking
  it for 2 s. A zone whose servers are all down therefore keeps its leader, and so does one whose leader has a backlog.
- Every batch of leases, and every reply that wrote nothing, follows such a transaction too, because a paused etcd member can answer a read
  from its old state. It deletes an absent key, so it passes through etcd's log but adds no revision. Concurrent checks share one.
- A leader discards any read from before the revision of its election.
- A registration with a lower disk mark than the node has reported is refused while the node's session has been heard within 1 s, because it
  may come from a connection that the node has abandoned.
- A node sends its first heartbeat after a flush. Until then it sends empty queries, which count as signs of life, unless its disk is hung.
- Once most nodes have registered after a takeover, that ends 1 s after the last registration.
- While the leader handles frames 1 s late or more, or TLS handshakes wait 200 ms for it, and for the same grace period afterwards, it
  judges only the nodes that have a session or whose process has exited. Any other may be waiting in the backlog. The leader repeats each
  node's last lease once a second meanwhile, so that the node keeps its connection. A node leaves a controller that is silent for 2 s. If
  that controller answers handshakes and has timed out before, the node waits 10 s.

**Lagging and unreachable leaders.**

These rules also apply to placement:

- A leader that **lags** by 200 ms or more publishes that, and the standby waits longer, up to 8 s. A leader that is short of processor time thus keeps its term.
- A standby replaces a leader that few servers reach, if more than twice as many nodes have kept asking the standby for 2 s.

**Slow nodes, and the controller's own delays.**

A slow mirror can become the primary, and a hung or stopping one cannot. A volume leaves a primary that is only slow
at most once in 60 s, and that time doubles with each repetition, so the roles do not flap.

The controller does not blame a node for its own delays:

- Time in which it did not run is not counted as silence, and a node is down only if the controller has reached etcd since the missed heartbeat.
- After a takeover, a pause of 1 s or an etcd stall, it judges no node for 2 s, or up to 20 s while nodes keep registering.
- While it has a backlog of frames or handshakes, it judges only the nodes that have a session or whose process has exited.

A node leaves a controller that is silent for 2 s.
