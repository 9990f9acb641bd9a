# What separate machines showed

One machine shares a clock, a page cache and a network stack. The figures from 60 and from 1,000
servers are in [the results](../docs/results-machines.md). The deployment worked as documented on the
first try, with addresses and with host names; the package and the systemd units were not used.

## A busy server was taken for a slow one

Filling the volumes saturated the servers' links. Mirrors took over 100 ms, two peers reported each,
and placement began to move all their replicas. The rule that ignores a zone in which a tenth of the
nodes look slow did not help: the reports came for one or two nodes at a time. Without any fault, the
three zones copied 10.0, 6.5 and 12.2 GB in the next minutes, the later rebalancing included.

| Option | Outcome |
|---|---|
| A longer threshold than 100 ms | Not tried: it would hide the 150 ms delay that must be detected |
| Compare a node's throughput with the zone's median | Not tried: under a light open-loop load a slow node carries as much as the others |
| Ignore the peers' reports while the node mirrors 20% of its bandwidth | Chosen. The same fill copied under 0.02 GB in all |

The second fill ran on a later commit, so the gain is not this change's alone. A server that turns
slow under such a load is evacuated up to 12 s later. A slow disk, a delay and packet loss under the
normal load were still detected. The rule does not help servers that share a saturated machine: at
1,000 servers on 30 machines, zones without a fault still moved hundreds of volumes.

## A mass verdict deposed the controller

On an idle 8-core machine, `controller-scale` with 6,000 servers and 1.4 million volumes never got
all servers connected. When its grace period ended, the leader declared every silent server down in
one tick, at about 0.7 ms each. It missed its renewals for over 1.6 s, the standby took over and did
the same, every 3 to 20 s. On the shared machine this had been blamed on a starved processor.

A tick now judges servers with at most 20,000 replicas, and leaves the others to the next ones. The
leadership then did not change once, but **the servers still had not connected after 120 s**: they came
up at a few per second. The eight cores, shared with 6,000 synthetic servers and etcd, had a load
average of 9, so either side may be the limit. 3,000 servers connect in 9.5 s.

## Simulator sweeps

| Build | Seeds | Failed |
|---|---|---|
| 8f4c1b7 | 200,000 from 2000001 | `fenced_io` 2095953; `io_error` 2164391 |
| b4efcba | 120,000 from 3000001 | `leaked_space` 3031691, 3080167, 3107252 |
| 33824ef with the change of dc92e03 | 1,000,000 from 1 | `early_acknowledgement` 340112; `lost_write` 773168; `fenced_io` 196775, 203591, 992943; `leaked_space` 3471, 69136, 103946, 188987, 277132, 490765, 548954, 551577, 662315, 727926, 896365, 936220, 943064, 963482, 999729 |

Seed 773168 was a wrong answer. A sealed source with a complete candidate repaired a bad block from
its former peer, which was ahead by an unacknowledged write. The new pair then had equal sequence
numbers and different data, and a read returned that write before a failover and not after it. A
sealed replica now installs no repair, and asks again in the next epoch.

Seed 340112 lost one of a write's two copies. A primary logged sequence 29, which its mirror never got.
Its disk went back to 28, the pair rejoined, and a new write took sequence 29. The disk then went back
to the image with the first 29. Rejoin compares only sequence numbers, so it took the old write for the
new one, which was acknowledged. A suspect replica with uncommitted writes is now stale, and a restarted
node waits for the controller's check before it rejoins.

[simulator.md](simulator.md#error-markers) has the causes of the `leaked_space` and `io_error` seeds. In
196775 and 203591 the fenced client succeeds within 0.4 s of an old-disk fault: the disk had probably
forgotten the detach and rejoined before that check.

## Fuzzing

The four fuzz targets ran for 8 minutes on 4 cores each at b4efcba, without a failure: 198 million
inputs for `frames`, 135 million for `nbd_connection`, 86 million for `disk_records` and 2.8 million
for `node_messages`. The inputs were random, without coverage guidance or sanitizers.

## Not fixed at the time

The simulator's seeds are explained in [simulator.md](simulator.md) and
[replication-protocol.md](replication-protocol.md), and the storm in
[thousand-servers.md](thousand-servers.md).

- **The heal takes over 1 s.** About 1 s of the 2.3 s is the time for the heal to reach all machines,
  which was not measured apart from the reconnection backoff of up to 500 ms.
- **Writers wait through a flap of 1,000 servers** with the budget unused, mostly for `target_busy` and
  `migration_limit`. The 7 connected machines have about 1,640 free slots for 1,666 writers, so
  writers probably move to servers that flap again. This was not confirmed.
- **API p99 is 62 to 64 ms beside a sick zone.** It is 38 to 59 ms without one, at a fifth of the rate.
- **Placement logs no verdict on a slow server,** so the first finding had to be read from its queue.
