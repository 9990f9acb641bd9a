# Recorded runs: separate machines

This is the full record of runs from before the release of 0.5.0. The manual has the [current results](../docs/reference/results.md).

This page gives the conditions behind the [results](runs-overview.md) on separate machines, and the reasons for their
misses. **Bold** figures miss their targets. Every figure is from one run, and a stall under 0.1 s counts as 0.

The machines are virtual, with ext4 on a loop device, a 2 ms round trip and an MTU of 60,000. Their network is tunneled
through their own cores, so a one-core machine sends at most about 65 MB/s, and their speeds differ by up to a factor of 2.
A power loss drops unsynced data, but not `O_DIRECT` writes.

## Large volumes

Commit eef0e3b. Each zone has 12 one-core servers with a `bandwidth` of 500 Mbit/s, and eight fully written volumes: one of
4 GiB, three of 2 GiB and four of 1 GiB. An agent applies 320 IOPS to them through NBD, with a quiet write p99 of 25 to 27 ms.
One zone has the default settings, one has segments of 512 MiB, and one has no standbys. No promise was violated.

Each cell is the longest write stall over the whole fault. A server that loses power falls silent, and stays away until its volumes are copied.

| Fault | Default | Segments | No standbys |
|---|---|---|---|
| Power loss under volumes of 1 or 2 GiB with current standbys | 0.75 s | 0.43 s | |
| Power loss on the primary of the 4 GiB volume | 9.7 s | 0.90 s | 79 s |
| Then a power loss on the member that survived | 83 s | 24 s | **110 s** |
| A link between two members is cut for 20 s; no volume moves | 0.44 s | 0.63 s | 0.55 s |
| A reboot by the [runbook](../docs/operating/operations.md#work-on-one-server), with the server stopped for 15 s | **0.13 s** | **0.102 s** | |
| A server's packets are delayed by 150 ms | 0.75 s; evacuated in 5.1 s | 0.60 s; evacuated in 4.5 s | |
| A server loses 30% of its packets | 1.5 s; evacuated in 2.8 s | 2.8 s; evacuated in 32 s | |

The copy floor of the 4 GiB volume is 72 s, which makes the target 92 s. With segments they are 19 s and 25 s, and the target for the
lossy server is 34 s. A reboot's target is 0.1 s. No read stalled for more than 0.87 s, and no unaffected volume for more than 0.24 s.
The unaffected volumes' write p99 rose **1.8** times in one fault, and at most 1.4 times in the others.

- **A standby takes minutes to build on these links.** The standby of the 4 GiB volume was still incomplete eight minutes after the
  volume was filled. The forecast was then 4.8 s, and the stall 9.7 s. The lost segments happened to have current standbys;
  for the worst server of that zone, the forecasts were up to 10 s.
- **A second failure finds no standby.** It came 26 s after the first (103 s in the zone without standbys), and cost a full copy.
- **The copy of 110 s ran at 32 to 46 MB/s,** and the one before it at 56 MB/s, with the same grant of 59 MB/s. No processor was saturated,
  and the cause is not established.

### Rolling upgrade

A fourth zone was upgraded from commit 48ff492 under the same load, to eef0e3b with the change of a6b9bf9. Restarting the control plane
stalled nothing. Restarting the servers stalled each volume's writes for 1.1 to 2.3 s, and reads for at most 0.1 s. There was no I/O error.
The agent under load was not restarted, because an agent of that commit closes its connections.

## The storm

Commit a6b9bf9. One zone has 334 one-core servers in ten racks, and 13,333 fully written volumes of 64 MiB (895 GB) at 8% spare. Two zones of
three servers stand beside it. Twenty-four machines offer 38,700 IOPS to 3,336 of the volumes through the client library, with a quiet
write p99 of 46 ms. The settings are scaled to the machines: the budget is 2,672 MB/s, the copy limit 2,450 MB/s, and the server cap 25 MB/s.

The faults follow each other within 25 s, and each hits three racks, or 100 servers. A flap has three outages in about 70 s, instead of
lasting 5 minutes, and takes 4 to 8 s to apply each change to all machines. In `mass-loss`, `placement` is killed, 100 other servers lose power
for 165 s, and `placement` returns after 90 s.

| | `link-flap` | `isolation-flap` | `mass-loss` |
|---|---|---|---|
| Affected writers; further ones that lost both members | 1,788; 0 | 1,559; 229 | 1,793; 432 |
| Write stall over the whole fault: p50, p99, maximum | 0.88, 1.41, 2.2 s | 27, 30, 31 s | 32, 80, **101 s** |
| ... its target | p99 1.5 s, maximum 3 s | Below the naive policy's, which was not run | Maximum 86 s |
| Copy floor | | 43 s | 64 s |
| Read stall, maximum | 0.28 s | 1.2 s | 1.2 s |
| Copied | 0.9 GB, or 0.2% of the affected bytes | 106 GB, and no volume moved twice | 142 GB |
| Busiest second, of the budget | 23% | 81% | 82% |
| Budget used while work waits; the target is 90% | | 77% | **77%** |
| Exposure, volume-seconds | 291,000 | 313,000 | 842,000 |
| Unaffected writers: longest stall; the target is 1 s | 0.65 s | **1.5 s** | **1.7 s** |
| ... their write p99 over the quiet one; the target is 1.5 | 1.4 | **2.7** | **1.7** |

Volumes that lost both members wait for their return, and are not in the stalls. All volumes were redundant 10 s after the lost servers began to start.
No read was wrong, no write was acknowledged with one copy, and every block that the load wrote was read back. **The final read of all
volumes and the comparison of their replicas were not run.**

- **The outages bound the stall in `isolation-flap`.** The longest lasted about 29 s, which is less than the copy floor. From the moment
  at which the last link was back, the stall had a p99 of 0.51 s and a maximum of 2.0 s.
- **The tail of `mass-loss` is set by single sources.** The controller granted the copies, and 1,788 writers moved before `placement` returned.
  Six writers missed the target. Five of them shared a source that had 21 volumes to send, which takes 56 s at its cap. Copies are
  ordered by their own size, so such a source gets no precedence while the budget is scarce.
- **The budget is not fully used,** because the copy limit allowed grants of only 88% of it, and the copies reached 90% of their grants.
- **Unaffected writers stall on saturated machines.** Each of the six waits over 1 s had a member whose machine was 88 to 100% busy, including
  21 to 44% that its hypervisor withheld. Such waits also occurred after the faults, while the zone rebalanced. The rise of the p99 was not traced further.

### The sick zone

During `mass-loss`, the zone's control hosts are paused, answer 10 s late and are cut off, for about 17 s each, while 10,000 callers retry.
The two other zones receive 1,000 calls a second, and answer all of them without an error.

| Healthy zones | p50 | p99; the target is 50 ms | Maximum |
|---|---|---|---|
| Before the faults, in two samples | 20 and 27 ms | 49.7 and **65 ms** | 77 and 96 ms |
| Beside the sick zone | 27 ms | **69 ms** | 120 ms |

The miss therefore occurs without a sick zone too. A detach commits to etcd twice and has a p99 of 80 ms, while the other calls have 47 to 54 ms.
Every 429 and 503 of the sick zone had `Retry-After`. On established connections, its answers had a median of 4 to 6 ms and a p99 of 1.4 to 2.0 s.
When its control hosts were reconnected, which took 5 s to reach all machines, it listed 103 running servers as down for a moment.

### The idle zone

An idle server with 80 replicas uses about 0.003 cores, so 1,000 of them need about **3 cores** on these machines, against a target of 2.
The control plane used 0.9 cores while it was monitored and rebalanced one volume at a time. etcd took 0.5 of them.

## The loss of a domain

One zone has 333 servers in three domains, and 13,320 half-written volumes of 64 MiB at 92% provisioned. The servers state 500 Mbit/s, and have the default budget and caps. Rebalancing is off.
The 111 machines of the lost domain have two cores, and each also applies the load of 120 volumes, which is 38,700 IOPS in all. The other servers have one core. The domain's servers, with one etcd member
and the standby controller, are stopped with SIGSTOP for 40 s, and then killed and restarted. Every volume writes 0.2 s after the fault, and 13,264 standbys were current.

| Measure | Target | Result |
|---|---|---|
| Write stall of the 8,900 affected volumes: p50, p99, maximum | p99 5 s, maximum 10 s | 1.8, 2.5, 3.0 s |
| ... their read stall, maximum | 5 s | 2.5 s |
| Volumes that lost both replicas | 0 | 0 |
| Unaffected volumes: write stall p99, maximum | Maximum 1 s | 0.56, **3.0 s** |
| Write p99 of all volumes: before the fault; during the rest of the outage | 1.5 times | 73; 87 ms |

No read was wrong, and every block that the load wrote was read back. The replicas were not compared. The check of P3 covered no volume, because all had moved before the first listing.
The fill failed for 40 volumes, which held only what the load wrote. The [journal](where-the-time-goes.md#with-standbys) has the phases.

The cost of standbys on separate disks comes from two clusters with the same load, whose machines differ. The figures are the means of the 222 one-core servers.

| | Without standbys | With current standbys |
|---|---|---|
| The server process, share of a core | 8.9% | 11.1% |
| Written to the disk, MB/s | 6.1 | 7.7 |
| Sent, MB/s | 1.9 | 2.8 |

### A zone that had lost its standbys

An earlier run had 70% written, and only one core for each machine with a load. Those machines were saturated, and placement issued 49 verdicts on slow servers in 15 minutes. The evacuations starved the streams,
and provisioned most other disks to exactly their capacity, which evicted their standbys. Only 3,561 were current when the domain was lost, and 6,100 of 8,489 writers waited for its return after 30 s.
Thirty-five volumes had both replicas in that domain. No read was wrong, and no write was acknowledged with one copy. Evacuations now leave the streams and the standbys what they need, and [two later runs](where-the-time-goes.md#the-third-run) missed only for 2% of the writers.

## A link cut under 40,000 volumes

Commit a6b9bf9. Twenty-five five-core machines run 1,000 servers in one zone, with 40,000 volumes of 64 MiB that each store 32 KiB. Sixteen two-core
machines apply 15,000 IOPS to 10,000 of them, which is less than the peak of 114,000. Every volume loses its direct link within 0.4 s, for a minute.

| Measure | Target | Result |
|---|---|---|
| Write stall over the whole fault: p50, p99, maximum | p99 3 s, maximum 5 s | 2.1, **6.1**, **7.2 s** |
| ... in the last 34 s of the cut | | 0.12, 0.30, 0.79 s |
| Read stall, maximum | | 0.87 s |
| Copied | Nothing | Nothing |
| Relayed, and the busiest second of the default budget | Within the budget | 14 GB, and 1% |

No read was wrong, and both replicas of every volume were identical afterwards.

The long stalls are at the start of the cut, and follow the client's machine. Each of those opens relays for 625 volumes on one thread. The longest
stall was 2.2 s on the least busy one (70%), and 4.3 to 7.2 s on those that were 80 to 88% busy, although all used the same servers.

## Repeating a run

Generate the region as in the [deployment](../docs/operating/deployment.md), and run these steps of
`python3 -m scenarios.machines --records DIRECTORY` with `PYTHONPATH=tests`. A machine without the project's packages needs copies of the
programs, their shared libraries, etcd and the Python modules that the tests import. The machines' provider injects the faults, and their
clocks must agree within 0.1 s, which is the margin of the check of P3.

| Step | On | Does |
|---|---|---|
| `generate` | Any | Generates a region with several servers on each machine |
| `start`, `stop` | All | Start and stop the machine's daemons, in place of systemd |
| `monitor` | One host | Samples the zone's health, its recovery and all volumes' members |
| `meter` | Servers and load hosts | Counts every packet sent from or to a recovery port, in 50 ms slots |
| `fill` | Servers | Writes the volumes, whose names must start with `tenant-` |
| `load` | Load hosts | Runs the [load generator](../docs/internals/load-generator.md) on the volumes of `--name-prefix` until SIGTERM, and reads back what it wrote. SIGUSR1 makes every writer write at once |
| `probe` | Servers | Records when each link returns in a heal |
| `verify`, `digest` | Servers | After `bulkhead recovery pause`, read every volume in full, and then hash the stopped server's replicas |
| `usage` | Servers | Samples the machine's processors, network and disk |
| `events` | One host | Records the zone's failovers and copies, after the faults |
| `phases` | Any | Prints when the sources finished each phase of one recovery, and what their machines did meanwhile |
| `report` | Any | Takes the records and the faults' times, prints the figures, and exits with 1 on a violation |
