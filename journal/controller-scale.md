# One controller for 6,000 servers and 1.4 million volumes

Targets: 40,000 failovers in 3 s, and a takeover in 5 s. The current figures are in
[the results](runs-overview.md).

The first two sections date from a shared 32-core machine at load averages of 50 to 300, where a
saturated controller often got less than half a core, with etcd on tmpfs. The later ones are from
8-core machines that ran nothing else. Unless a range is given, a figure is from one run.

## What broke, in order

| Problem | Change | Seen afterwards |
|---|---|---|
| At 1,000 idle servers, etcd used 0.65 cores for 40 leadership checks a second, scattered mark writes and polls | Renewals are batched for 200 ms, marks once a second, and the standby polls less | Not measured separately |
| 6,000 servers had not connected after 45 s. Handshakes were served in order, so each finished after its node's 2 s timeout. The standby completed handshakes only to close the connection | The newest handshake runs first. `NotLeader` keeps the connection, and nodes keep a spare one to the standby | Connected in 54 s |
| Heartbeats filled the loop (half of it in the kernel), so its 0.5 ms for handshakes came too rarely | Handshakes get a third of a busy loop. From 2,000 nodes, every second heartbeat gets a lease | 15.7 s; 42 s once there were 1.4 million volumes |
| Loading all records through the JSON gateway takes 19 to 53 s | The standby follows the changes (written before this was measured) | A new leader is loaded in 0.14 to 1.1 s; 4.1 s at worst |
| 16 transactions in flight filled the etcd client's 16 connections, and leases lapsed during failovers | 6 slots for reconfiguration. Outgoing handshakes precede accepted ones | Not measured separately |
| Each registration read the node's records three times. The leader stalled, was deposed, and loaded everything again; the servers had not connected after 120 s | A sum of version hashes for each node replaces the reads. A deposed leader keeps its table | Connected in 12.9 s |
| With a starved processor, the leadership still changed every 3 to 26 s. The likely cause: a renewal that times out closes its connection, and the next needs a handshake on a slow loop | Renewals and checks time out after 3 s instead of 1 s | Not measured |

## Figures

| | 1,000 servers, 40,000 volumes (load 32, before the changes above except the standby's) | 6,000 servers, 1.44 million volumes (load 100) |
|---|---|---|
| 40,000 creates | 6.4 s | 14 s; 47 s while the leadership changed |
| Failovers, from the kill | 5,560 in 1.16 s | 40,626 in 9.0 s, the first after 3.3 s (before the last three changes) |
| Takeover, until all servers have a lease | 2.8 s | Not reached |
| Idle leader | 0.24 cores, 63 MiB | 0.67 cores, 1.25 GiB |
| Idle placement leader | 0.14 cores, 51 MiB | 0.52 cores, 393 MiB |
| Idle etcd, three members | 0.65 cores, 110 MiB each | 0.67 cores, 1.3 to 1.8 GiB each |

## Sockets took the leader's thread

The starting point, at 6,000 servers: an idle leader used 0.96 cores and 312,000 leases lapsed in
20 s; 40,770 failovers took 20.7 s and the takeover 5.4 s. Of the thread's time, 58% was in the
kernel and 15% in OpenSSL, for 24,000 heartbeats and 12,000 leases a second.

| Option | Outcome |
|---|---|
| Cells of 2,000 servers | Not tried: they divide the budget and the spare space, and add routing |
| Fewer heartbeats in a large zone | Not tried: it slows detection, which is the write stall |
| Network threads in every zone | Not tried. A timer could then fire before frames that arrived earlier, so an overloaded small machine would see false failovers |
| Network threads from 1,500 connections on | Chosen. No lapse while idle; the main thread uses 0.26 to 0.5 cores, busy polling included. Failovers 4.6 to 6.7 s, takeover 3.4 to 3.9 s |

The protocol logic is unchanged, because the threads are behind `Network`.

**The threads alone made things worse.** With all 6,000 servers started at once, none of two runs had
connected after 75 s, on machines that were 92% busy. Each of the tool's threads does the client's half of
3,000 handshakes, so they outlast the 2 s silence timeout and begin again; and the placement standby
completed handshakes only to close the connection. That is probably the "few per second" of
[separate machines](separate-machines.md). The tool now starts 500 servers a second, and the standby
keeps its connections. On 32 cores, 1,500 a second connect in 4.7 s. A simultaneous start of 6,000
real servers has not been shown.

## etcd commits 14,000 keys a second

A timeline of the 4.6 s showed 1 s of lease, 0.5 s of verdicts and 2.9 s of etcd, with no thread
saturated. The guess was that six transactions in flight were too few.

| Option | 40,000 failovers |
|---|---|
| A key for each volume, 6 transactions in flight | 4.6 to 6.7 s; 6.1 s on 32 cores |
| 16 or 32 in flight, with 48 connections and 5,000 replicas judged in a tick | 4.5 and 5.7 s; 5.0 s. Members stalled for over 300 ms |
| A thousand records in one key, rewritten to their own keys later (chosen) | 2.5 to 3.6 s |

The last two rows also include a shortcut that leaves the indexes alone when only roles change. Batches
are used only behind a queue of 252, so one server's failure takes the plain path. The simulator's zones
are too small to reach that, so 30% of its seeds set the threshold to 0. The highest version wins, so
batches need no order, and a batch never creates a record, so it cannot bring back a deleted one.

A standby applies the batches that are committed while it follows, and a new leader reads and applies
all that exist. The standby's full load used to read them as well, which parsed them twice and had to
precede the volumes' keys. Leaving all batches to the new leader would be simpler still, but would move
a whole storm's updates into the takeover; that was not measured.

## Placement's takeover

| State | Until every server is answered |
|---|---|
| The standby keeps connections, and answers that it does not lead | 4.2 to 5.7 s, and once each 14 and 26 s |
| The spare connection's timer is no longer restarted by every grant, and the inventory waits for the leader's first answer | 3.4 to 3.9 s, and once 7.1 s |

Each refused attempt had carried an inventory of 470 replicas. The two changes were not measured apart.

## The tool's own load

With these changes failovers took 2.4 to 3.6 s. Building 2.8 million inventory entries every 5 s was
part of the tool's load, so it now keeps them. The same daemons then took 2.1 to 2.8 s.

## Needless failovers in placement's takeover

In four of six placement takeovers, 43 to 3,041 volumes failed over although no server had stopped. The
suspects were a starved network thread in the controller and a starved thread in the tool. One run
logged both: how far the controller's delivery of frames lagged, and the longest gap between two
heartbeats as the tool sent them.

| Takeover | Needless failovers | Longest heartbeat gap | Controller's receive delay |
|---|---|---|---|
| 1 | 205 | 1.09 s | At most 0.22 s in the whole run |
| 2 | 0 | 0.55 s | |
| 3 | 2 | 1.28 s | |

So the servers really were silent. Each of the tool's threads carries 1,500 of them, and built all their
inventories in one iteration. Inventories are now background work. Six further takeovers had no failover,
with gaps of 0.56 to 1.19 s: the rest is 1,500 servers on one thread reconnecting to the dead leader.

The other suspect was innocent here, but real. An event loop fires a timer only after the socket data
that preceded it, and frames from a network thread had no such guarantee. Each thread now posts a
watermark behind its frames every 10 ms, and both leaders measure silence only up to the oldest one. A
watermark for each connection would let the other threads' servers be judged sooner, but needs a clock
for each in the failure detector.

## A link cut deposed the controller

The tool then got a stage that cuts the links of 30% of the servers, so that 1.5 million replicas turn
lone within a second. The leader's loop took all queued frames in one iteration, up to 16 MiB. It lost
its term three times in 30 s, and the reconnections starved the tool: 88,000 needless failovers.

| Change | Outcome |
|---|---|
| A thread's frames are handled for 20 ms at a time | Still deposed, on a machine that was 97% busy |
| A replica that only turns lone or paired is not checked for a failover | The leader kept its term, on 32 shared cores. The tool's gaps reached 1.5 s, and 15,000 volumes failed over |
| The tool keeps its degraded lists between reports | On 8 cores: gaps of 1.9 s, and 15,000 failovers |
| The tool's threads get a higher priority | Worse: 3.4 s, and 47,000. Its largest cost was the kernel's search for a free port, among the machine's 16,384 |
| 49,152 ephemeral ports, no `TIME_WAIT`, and six threads | Gaps of 0.5 s, and no failover |
| The same, after the other stages | Servers were declared down, and the leadership then changed every 2 to 5 s. `describe_zone` had over 40% of the main threads' samples |
| `describe_zone` counts unusable members by volume, and reads no record | No failover and no change of leader in two runs. They were on 32 shared cores, so they do not show this change's gain by itself |

## The scheduler's processor time

In the region model at 6,000 servers, in cores. Runs shared an 8-core machine with up to five others, and
those marked * also with `controller-scale`. The 60 s flap weighs the first storm more than the 300 s one.

| State | `link-cut` | Its longest call | `link-flap`, 60 s | 300 s |
|---|---|---|---|---|
| Before | 1.3 | | 3.2 | 2.7 |
| No target search for a probe that cannot start; no inventory for a mere change of state | 3.0 | 3.3 s | 2.4 | |
| Prefetching, skipping a class that is stuck, wider spacing of long passes, 20,000 wakeups in a call | 1.8* | 1.2 s* | 2.9* | |
| At most 4,096 probes; health checks spaced by the zone's size | 1.04 | 0.27 s | | 1.37 |
| The same with `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` (not adopted) | 0.89 | 0.16 s | | 1.20 |

The first change made `link-cut` worse. Passes are spaced by their estimated cost, and the searches were
estimated well, so that a few huge passes ran far apart. Without them a pass was mostly visits of tasks,
estimated at 100 ns and taking several times that, because no task is in a cache. The mean had hidden
those passes, which is why the model now reports its longest call.

These changes shifted the random sequence of the small `link-flap` test, and a volume was copied three
times. The old code did that too, in one of 24 seeds: a standby's assignment exempted its volume from the
migration limit. That is fixed. A move that makes room can still be a third copy, because moves have a
limit of their own; one of 24 small runs had that.

## What is left

- `describe_zone` still takes one hash-table operation for each affected replica.
- Leases lapse during a storm, on a machine that the tool, etcd and both leaders share.
- A controller needs 15 to 36 s after its start before it can lead, nearly all for etcd's JSON.
- Every report repeats all of its server's degraded replicas, 5.6 million entries a second in a
  `link-cut` of 6,000 servers. Sending only the changes would save about a quarter of the scheduler's
  time, and the parsing, which the model does not count.

## Details and rare cases

- While 1,024 reconfigurations are uncommitted, failovers wait and cutovers go first. A cutover from the mirror also makes it the primary,
  so after the loss of a failure domain most volumes need one commit instead of two.
- The leader handles each thread's frames for at most 20 ms at a time, and publishes at most 2,048 committed changes, so that it renews its
  term during a storm.

- **Deferred records.** While 252 reconfigurations are uncommitted, further ones are committed in `deferred/` keys of up to a thousand records. A volume's record is its highest version under either key.
  After 5 s the leader copies them to `volumes/`. While 1,024 are uncommitted, cutovers go before failovers.
- **Statistics.** Servers report their volumes' stored bytes, I/O rates and stalls every 2 s. Above 200,000 pairs, the leader lengthens that interval in proportion.
