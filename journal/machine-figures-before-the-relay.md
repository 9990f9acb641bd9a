# Figures from separate machines, before the relay

These runs preceded the relay, delta copies and recovery without placement. They were the method page of
version 0.2.0. [separate-machines.md](separate-machines.md) has what they led to.

## 60 servers

Commit bba8b7a, [deployed](../docs/operating/deployment.md) from `bulkhead region generate`, with a shell loop in place of
systemd. Three zones each have 20 one-core servers and 3 two-core control hosts; two four-core hosts run
the API. A server holds 80 fully written 64 MiB replicas and has room for 87. Its bandwidth is set to
40 MB/s, so a zone's budget is 160 MB/s. Six machines apply 6,800 IOPS to 600 of the 2,400 volumes, with
a write p50 of 6 ms and a quiet p99 of 20 to 27 ms.

Create the volumes with `bulkhead-api-load bulk --zone ZONE --count 800 --size 64MiB --prefix tenant-`,
and run these steps of `python3 -m scenarios.machines --records DIRECTORY`. The machines' provider
injects the faults, and their clocks must agree within 0.1 s. The check of P3 allows that margin; 8
writes fell within it, by at most 20 ms, and the clocks' offset was not measured.

| Step | On | Does |
|---|---|---|
| `monitor` | One host | Samples health four times a second, and all volumes' members once a second |
| `meter` | Servers | Counts every packet sent from or to the recovery port, in 50 ms slots |
| `fill` | Servers | Writes the volumes in full |
| `load` | Load hosts | Runs the [load generator](../docs/internals/load-generator.md) until SIGTERM, and reads back what it wrote |
| `probe` | Servers | Records when each link returns in a heal |
| `verify`, `digest` | Servers | After `bulkhead recovery pause`, reads every volume in full; then hashes the stopped server's replicas |
| `report` | Any | Takes the records and the faults' times, prints the figures, and exits with 1 on a violation |

### Faults

The zones have their faults at the same time, and each zone has them in this order within 10 minutes.
A stall under 0.1 s counts as 0. A lone write stall is the median, and the results have its maximum.
Its target is 1.5 s plus 1.25 times the copy floor, which includes the caps of sources and targets.
Without the targets' caps, the last fault would miss a target of 18.3 s.

| Zone | Fault | Writers | Copy floor, s | Write stall p50, max, s | Read stall max, s | Exposure, volume-seconds | Traffic; peak of the budget |
|---|---|---|---|---|---|---|---|
| a | Six servers flap for 5 minutes | 104 | | 12.2, 59 | 0 | 43,800 | 15.7 GB; 94% |
| a | They lose power for 128 s, in the sick zone | 18 | | 43, 128 | 128 | 31,000 | 0.9 GB; 63% |
| b | A machine is destroyed; redundant after 41 s | 25 | 13.4 | 7.3 | 0.7 | 1,600 | 5.4 GB; 94% |
| b | A slow disk, 50 s | 18 | 13.4 | 4.5, 12.0 | 2.3 | 1,600 | 1.6 GB; 94% |
| b | Delay, 40 s | 30 | 13.4 | 0.4, 0.9 | 0.2 | 0 | 2.2 GB; 93% |
| b | The servers' clocks step an hour, half each way | 217 | | 0, 0 | 0 | 0 | |
| b | The machine is replaced, with an empty disk | 217 | | 0, 0.1 | 0.1 | 0 | Rebalances at 10 MB/s |
| c | Power loss on one, 10 s | 18 | 13.4 | 6.5 | 0.9 | 740 | 1.5 GB; 94% |
| c | Packet loss, 40 s | 24 | 16.8 | 1.5, 2.8 | 2.9 | 220 | 5.5 GB; 94% |
| c | One can send nothing, 31 s | 23 | 10.3 | 7.2 | 0.9 | 2,000 | 2.6 GB; 94% |
| c | Power loss on the zone, 13 s; from its return | 188 | | 3.1 | 3.3 | | 0.1 MB |
| c | `placement` is down 90 s, and a server 110 s | 31 | 36.9 | 110, 112 | 0.7 | 9,500 | 1.2 GB; 38% |
| c | One receives nothing from its peers, 43 s | 28 | 23.5 | 14.0 | 0 | 2,700 | 3.4 GB; 50% |

- **Free space gathers on the servers that have failed,** because their volumes were copied away and
  rebalancing is slow. In zone c's last two faults only three and four servers have room, so their caps
  set the floor and not the budget.
- **The flap is limited by space.** The 14 stable servers are full after 102 copies, 97 of them for
  writers. The other writers move between flapping servers, use up their two copies, and wait for a
  link. 15% of the writers stall for over 30 s.
- **A zone with 8% spare refuses creates** with 507 while it lacks a server.
- `placement`'s backlog was the servers' reports and 200 retrying callers, not 200,000 requests.

### The heal

In the flap, three of the six servers change sides every 2 to 30 s, and those that are cut off still
reach each other. All six are cut off for the last 10 s. The heal takes 0.5 to 0.75 s to reach the
machines, so the stall counts from the first probe that crosses the pair's link in both directions. From
the start of the heal its maximum is 1.2 s. Sixteen writers were waiting.

### Slow servers

The target is 10 s plus 1.25 times the copy floor. The lossy server was judged slow after 13 s, and five
of its writers had one source. The delayed server was judged slow after 4 s and 14 of its 30 writers
left. The zone, which lacked a server, then had no space: the idle volumes of the previous slow server
had taken the writers' reserve. Commits a612d6d and f3e3a25 address both causes, and are measured only in
the [scenarios](stand-in-before-the-relay.md).

### Sick zone

Six of zone a's servers are off. Its control hosts are paused, answer 10 s late or are cut off, for 30 s
each, while `bulkhead-api-load retry --callers 10000` calls it. `bulkhead-api-load rate --rate 1000`
calls zones b and c, without an error. The sick zone is not the cause of the miss: just before it, the
same calls have a p99 of 71 ms. The median is 23 to 28 ms, and etcd is the busiest process, at 0.8 cores.
At 200 calls/s in a zone, the quiet p99 is 18 to 37 ms. While one zone flaps and another recovers a
machine, it is 22 to 25 ms in the third.

Every rejection has `Retry-After`. On established connections their p99 is 1.04 s, 26 ms and 66 ms. The
callers' two-core machine could not open 10,000 connections in time, so 2 to 12% of their calls timed out.

## 1,000 servers

Commit 9970de3 with the change of d1b558c; later changes to reconnection are not in these figures. The
method is that of the 60 servers, without `probe`, `verify` and `digest`, and the heal takes about 1 s
to reach the machines. Thirty 8-core machines run 1,000 servers in three zones, with 40,000 volumes of
64 MiB that each store 1 MiB. Fifteen more offer the load (1.47 GB/s). The flap cuts 3 of a zone's 10
machines from the others. The budget is 418 MB/s, of which 200 MB/s is for copies.

| Figure | Result |
|---|---|
| Write stall in the flap, 1,666 writers | p50 6.8 s, max 42 s, 29% over 30 s |
| Moves; exposure; peak share of the budget | 2,203; 694,000 volume-seconds; 40% |
| From the heal, with 506 waiting writers, until 5,758 volumes are redundant | 4.4 s; the first rejoins come after 1.3 s |
| Unaffected writers that stall over 1 s | 91 of 8,334 |

The misses come with a load near these machines' limit: before the flap, write p99 is 0.95 s and 7 of
the zone's 3,340 writers stall over 1 s. In the flap, most queued writers wait for `target_busy` or
`migration_limit`.

| Servers | Machines | In flight | IOPS | Write p50 |
|---|---|---|---|---|
| 10 | 10 | 210 | 69,000 | 15 ms |
| 100 | 30 | 2,010 | 291,000 | 35 ms |
| 1,000 | 30 | 20,000 | 280,000 | 328 ms |

These are 10 s closed loops of 4 KiB requests, 75% writes; the p50 is the slowest generator's.
Throughput grows with the machines. The last two rows share theirs, so they show that ten times the
servers cost 4%, and not how a thousand machines would scale.
