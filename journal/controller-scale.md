# One controller for 6,000 servers and 1.4 million volumes

Targets: 40,000 failovers in 3 s, and a takeover in 5 s. **Neither has been shown at this size.**
`controller-scale` ran on a shared 32-core machine at load averages of 50 to 300, where a saturated
controller often got less than half a core. Every figure is from one run, so it shows what broke and
is not a benchmark. The runs with volumes had etcd on tmpfs.

Later runs on an idle machine are in [separate machines](separate-machines.md).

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

## What is left

etcd took 1.4 million records in 130 s in random order, and in 22 to 246 s sorted. At 11,000 a second,
40,000 failovers need 3.6 s after the 1 s lease. If a quiet machine confirms that, a failover should
commit only its transaction's `ChangeBatch` (one key for 126 volumes), and the records be written later.

Heartbeats alone take two thirds of the leader's only thread, which leaves little for a storm. Cells
of 2,000 to 3,000 servers, or heartbeats on threads of their own, are the alternatives.

Placement has no spare connections, so its takeover still costs a handshake for each node.
