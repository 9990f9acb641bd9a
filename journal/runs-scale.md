# Recorded runs: scale

This is the full record of runs from before the release of 0.5.0. The manual has the [current results](../docs/reference/results.md).

The conditions behind the [results](runs-overview.md), the reasons for their misses, and further figures.

A zone of the region has 600 servers and 140,000 volumes. Zones share nothing, so one stands for all
three. Processor times are from an 8-core AMD EPYC virtual machine.

## The control plane

```sh
build/bin/controller-scale --dir /dev/shm/scale --servers 600 --volumes 140000 --threads 4 --stages idle,domain_loss    # 1 minute
sysctl net.ipv4.ip_local_port_range="16384 65535" net.ipv4.tcp_max_tw_buckets=0    # In a network namespace
build/bin/controller-scale --dir /dev/shm/scale --threads 6                        # 6,000 servers
```

Real controllers, placement services and etcd members serve synthetic servers in three failure domains, over TLS. The servers hold no data.
They send heartbeats and reports as real ones do, copy only while their grants are valid, and propose cutovers. Every volume has a writer and a standby,
which reports a stream with a varying write rate, and lacks one chunk at its promotion.
`--stages` selects from `create`, `idle`, `failover`, `takeover`, `placement_takeover`, `link_cut`, `domain_loss`, `domain_and_leader_loss` and `power_blip`,
and `--program` runs the zone with another release. Each stage prints why sessions have ended, and the longest gap between a server's heartbeats. From 1 s on, the
machine is too busy for the run, and the controller is right to fail servers over.

The figures are from an otherwise idle 32-core AMD EPYC virtual machine with etcd on tmpfs. The size of 2,000 servers ran three times with `--threads 8`, and the others once.
The largest ran with `--threads 10 --stages idle,idle,domain_loss,power_blip,link_cut`. It lacks the descriptors for placement's standby and for the connections that show a server's exit.

| Servers | 600 | 2,000 | 6,000 |
|---|---|---|---|
| Volumes | 140,000 | 470,000 | 1,400,000 |
| Quiet main thread of placement, cores | 0.18 | 0.12 to 0.15 | 0.22 |
| ... with its network threads | 0.33 | 0.40 to 0.51 | 0.98 |
| Quiet main thread of the controller, cores | 0.12 | 0.15 to 0.18 | 0.26 |
| Memory of placement; of the controller, GiB | 0.2; 0.2 | 0.7; 0.6 | 2.0; 1.4 |
| Cutovers in a domain's loss | 93,000 | 313,000 | 934,000 |
| From the median detection until both members of every pair have the new config, s | 2.8 | 8.3, 8.3 and **10.3** | 38 |
| ... with both leaders lost too | 4.8 | | |
| From a start of all servers at once until every volume is healthy, s | | | 9.9 |

In a domain's loss, both main threads are about 90% busy, and are [the limit](cutover-rate.md). No surviving server reconnected, and no leader lost its term.
At 6,000 servers a lease lapsed 4,867 times, which delays the reads of a lone primary.

The link cut at 6,000 servers caused no reconnection, lost term or failover, and placement was saturated throughout. It followed the other stages, so most volumes had no standby.
When all servers start at once, the roles of a quarter of the volumes swap, because a mirror that returns first takes over.

A new placement leader takes minutes to continue all standbys of 6,000 servers, and they fall behind meanwhile. That took 44 s with 2,000 servers and 272 s with 6,000 on a busy machine.
The seeded standbys of the runs above claim to lack nothing, which shortens the setup.
The [page on segments](runs-segments.md#the-control-plane) has the times of creates, failovers and takeovers, without standbys.

## Outages on the stand-in

```sh
python3 -m scenarios placement-outage --size stand-in --data-directory /dev/shm    # Also power-blip-with-losses and link-cut
```

Each ran once, with 1,000 server processes on one 32-core machine beside other work, at a load average of 160 to 300. All checks passed, and the healthy zones' API p99 was 63 to 80 ms.

| Scenario | Result |
|---|---|
| `placement-outage` | The first grant came 2.3 s after the restart, and the backlog was answered after 3.3 s. Three seeds of the `small` size took 1.7 to 1.9 s |
| `power-blip-with-losses` | The write stall from the return of power was 7.3 s at the median, 17.0 s at p99 and 17.5 s at most. No volume needed an operator |
| `link-cut` | The write stall was 5.7 s at the median, **11.7 s** at p99 and **14.1 s** at most. No processor was idle even before the cut, and the relays then carried about 60% of the offered writes |

### With nothing else running

Each scenario ran once at 132b1fcc, and passed its checks. The idle cluster of 1,000 servers used **3.9 to 4.5 cores** against a target of 2, and its largest server **32 MiB** against 24.

| Scenario | Result | Unaffected volumes: longest stall; write p99 over the quiet one | Healthy zones' API p99 |
|---|---|---|---|
| `domain-loss --fit-streams` | Write stall 4.5 s at p99 and 5.2 s at most. P3 held for 8,035 volumes, and no pair shared a domain afterwards | 0.76 s; **10** | 32 ms |
| `power-blip-with-losses` | Write stall 16.6 s at p99, from the return of power | **1.24 s; 26** | 52 ms |
| `placement-outage` | The first grant came 1.8 s after the restart, and the backlog was answered or shed after 1.7 s | 0.80 s; **4.4** | 51 ms |
| `link-flap` | Write stall 1.01 s at p99 and 1.35 s at most, and 0.03% of the affected bytes were copied. At 0db2700d, beside compilers, it was **1.67** and 2.33 s | 0.26 s; **3.9** | 45 ms |
| `sick-zone` | The sick zone's rejections took 0.69 s at p99. The final wait for abandoned copies timed out, which was not traced, but no replica was left on a disk | **1.46 s; 2.6** | 28 to 35 ms; beside compilers 99 to 125 ms |
| `link-cut` | Write stall **6.9 s** at p99 and **8.3 s** at most, and **3.4 and 4.8 s** after the heal | 0.39 s; **146** | 88 ms |

## The region model

```sh
sim/region/compare_policies.py region       # 600 servers, with standbys; 3 minutes a scenario
sim/region/compare_policies.py ten-times    # 6,000 servers, without; up to 15 minutes
```

[The model](../docs/internals/recovery.md#the-region-model) runs the production scheduler. Each row is one seed, and no run
exceeds the budget. Stalls are those of the affected volumes with a writer.

**The model has no relay, and its controller grants no copies.** It shows the load on the scheduler when neither helps. Its stalls in
`link-flap`, `link-cut` and `placement-outage` are therefore longer than those on [separate machines](runs-machines.md).

| Scenario | Servers | Stall p50, p99, s | Over 30 s | Volumes moved | Scheduler cores | Other |
|---|---|---|---|---|---|---|
| `server-failure` | 600 | 1.1, 27 | 0 | 390 | 0.15 | |
| | 6,000 | 2.2, 35 | 3% | 352 | 0.18 | |
| `link-flap`, 300 s | 600 | 10, 40 | 3% | 22,800 | 0.23 | 91% of the budget used while work waits |
| | 6,000 | 11, 52 | 6% | 165,000 | **1.8** | **86%** |
| `link-cut`, 60 s | 600 | 60, 60 | 100% | 12 | 0.25 | |
| | 6,000 | 60, 60 | 100% | 0 | 0.74 | |
| `mass-loss`, 600 s | 600 | 16, 243 | 36% | 26,200 | 0.10 | 93% |
| | 6,000 | 44, 415 | 58% | 257,000 | 0.55 | 92% |
| `placement-outage`, 90 s | 600 | 118, 120 | 100% | 9,600 | 0.03 | First grant after 1.5 s |
| | 6,000 | 119, 120 | 100% | 81,700 | 0.33 | 1.5 s |
| `control-plane-outage` | 600 | 4.9, 5.2 | 0 | 0 | 0.02 | A server is down for 5 s. Measured before a restarted server had to wait for a controller |
| | 6,000 | 4.9, 5.2 | 0 | 0 | 0.02 | |
| `power-blip`, 10 s | 600 | 12, 13 | 0 | 0 | 0.09 | Servers start within 3 s |
| | 6,000 | 12, 13 | 0 | 0 | **1.3** | |
| `gray-failure` | 600 | | | 314 | | The last writer leaves after 25 s |
| | 6,000 | | | 302 | | 32 s |

The scheduler's longest call takes 0.8 s. The times leave out the parsing of reports, and the 32-core machine had a load average
of 20 to 60. The model does not slow the scheduler down, so where it needs a core or more, a real leader's stalls would be longer than shown.

The model takes detection (1 s) and rejoin (0.2 s) as constants, and a slow server as reported at once.
It therefore shows nothing about the stall after a heal, read stalls, unaffected volumes, placement's
request backlog or racing recoveries. The [scenarios](../docs/internals/scenarios.md) measure those.

### The loss of a domain

`sim/region/compare_policies.py domain-targets` runs these cases with 600 servers and three seeds, at 92% provisioned with a writer on every volume. A loss that standbys absorb takes two minutes of one core, and a flap twelve.
The first two rows have the **worst figures of three seeds**, and each other row is one seed. The stalls include volumes that lost both members, which only the last two rows have.
The runs with 600 servers charge 40,000 commits a second. Those with 60 servers have 14,000 volumes and 4,000 commits a second.

| Fault | Written | Servers | Stall p50, p99, maximum, s | Over 30 s | Still waiting after 300 s |
|---|---|---|---|---|---|
| One domain | 50% | 600 | 1.5, 3.4, 3.7 | 0 | 0 |
| | 70% | 600 | 1.5, 3.4, 3.7 | 0 | 0 |
| | 70%, with `--warm-up 30` | 600 | 1.5, 3.3, **44** | Under 1% | 0 |
| | 85% | 60 | 296, 300, 300 | 65% | 63% |
| | 100% | 60 | 297, 300, 300 | 76% | 68% |
| | 85% | 600 | 291, 300, 300 | 57% | 55% |
| | 100% | 600 | 298, 300, 300 | 85% | 83% |
| One domain with the leaders, for which the targets are 3 s higher | 50% and 70% | 600 | 2.8, 5.2, 5.4 | 0 | 0 |
| One domain flaps | 50% | 600 | 1.5, 3.3, **28** | 0 | 0 |
| One domain, without standbys | 50% | 60 | 111, 300, 300 | 72% | 28% |
| One server, with a busy volume of 1 TB | 50% | 600 | 0.0, 1.0, 1.0 | 0 | 0 |
| Its rack | 50% | 600 | 0.0, 1.2, 1.2 | 0 | 0 |
| A random 30% of the servers | 50% | 60 | 1.7, 300, 300 | 27% | At least the 1,122 that lost both members |
| | 50% | 600 | 1.8, 300, 300 | 29% | The 12,520 that lost both members, and 108 others |

**The maxima of 44 and 28 s missed the target of 10 s.**

- **The 44 s are one volume of seed 2;** seed 1 has 6.0 s. I traced a stall of 6 s in that seed, not the longest. Its standby was current at the fault, and waited in the hold-down for the volume's first write. Meanwhile another volume was promoted
  on the same full server from a cached copy. The model gives cached copies no space, so that promotion evicted two standbys, and their volumes needed whole copies. A real cached copy already occupies its space. The model was not changed for this.
- **The 28 s were an error of the model.** A resumed copy sends the whole chunk of each missed write, which the model counts as five times the bytes. It applied that factor again at every resumption, also to bytes that were chunks already.
  After a few flaps, the standbys of two volumes with 310 and 775 writes a second lacked all of their 42 and 50 GB. The model now converts each write once, and the same seed has 1.5, 3.4 and 3.8 s.

At 70% written, `check-stop` forecasts 9 to 14 volumes without a target, although none of them waits.

With 600 servers the budget moves at most 42 TB in 300 s, and the copy floors of a domain at 85% and 100% written are about 2,800 and 3,200 s. The copies moved 92% and **61%** of those 42 TB, and 99% after the loss of a random 30%.
They used 91%, **83%** and 93% of the budget while work that could start waited. At the return, 51,255 and 37,606 volumes waited for space. The shortfall at 100% was not traced.

A stall counts from a volume's first write after the fault, so a median can be below the time of detection.

### A domain of the stand-in

`python3 -m scenarios domain-loss --size stand-in --fit-streams --data-directory /dev/shm` takes 7 minutes. It ran once, on 32 cores at a load average of 130. It has 336 servers and 13,446 half-written volumes, 2,900 IOPS,
a copy limit of 88 MB/s and an outage of 64 s. Every check passed, but that of P3 covers no volume, because all have moved before the listing.

The affected writers stalled for 3.6 s at the median, 4.3 s at p99 and 5.2 s at most, and reads for at most 1.2 s. The unaffected volumes stalled for up to **1.6 s**, and their write p99 rose **4.3** times.
Two minutes after the return, **84** pairs shared a domain. At the `medium` size the p99 was 2.0 s, and with `--variant no-standbys` it was the whole outage of 61 s.

### A sick zone

```sh
build/bin/bulkhead-region sick-zone                   # 30 s
build/bin/bulkhead-region sick-zone --servers 6000    # 10 minutes
BULKHEAD_INJECTED_BUGS=shared_worker_pool build/bin/bulkhead-region sick-zone    # The control
```

The production API service runs on simulated time. One zone's controller hangs, answers in 30 s and is
cut off, for 35 s each, while callers retry without a pause. A modeled controller serves 6,250 calls a
second and adds 10 ms. The API's own processor time is not modeled. Each figure is the worst of the three
phases of one seed, and every error has `Retry-After`.

| | Region | Ten times | Region, with one shared pool |
|---|---|---|---|
| API instances; healthy calls a second; retrying callers | 1; 1,000; 10,000 | 10; 10,000; 100,000 | 1; 1,000; 10,000 |
| Healthy zones' p99 within the 200 ms of P5 | Yes | Yes | No: 5 s, the timeout |
| Rejections, p99 | 0.7 s | 1.4 s | 5.7 s |
| From the heal until every caller is served | 2.2 s | 17 s | 3.3 s |

## The model's error

```sh
sim/region/calibrate.py results/*-stand-in/result.json    # mass-loss, link-flap, link-cut, power-blip
```

This repeats a [stand-in run of version 0.2.0](stand-in-before-the-relay.md), which had no relay either, in the model, with its sizes, load and fault times. Each cell has the
measured figure of one run, and the error of the model's mean over three seeds. Nothing was fitted.

| | `mass-loss` | `link-flap` | `link-cut` | `power-blip` |
|---|---|---|---|---|
| Stall p50, s | 22.4, -18% | 23.3, 0% | 63.5, -3% | 14.9, -27% |
| Stall p99, s | 78.8, +9% | 39.5, -5% | 65.7, -3% | 16.7, -20% |
| Stall maximum, s | 85.2, +9% | 58.0, +1% | 65.9, -4% | 16.9, -19% |
| Exposure, volume-seconds | 389,000, -2% | 852,000, +30% | 2,550,000, 0% | |
| Volumes moved | | 1,240, +6% | 4, -83% | |
| Recovery traffic, MB | 7,150, -2% | 1,020, +2% | 57, +40% | 1.0, -100% |
| Busiest second, MB | 159, +2% | 15.3, +24% | 47, +44% | 1.0, -100% |
| Budget used while work waits | 90%, 0% | | | |

A modeled rejoin sends the writes of the half second until the primary suspects its link. The writes that
are in flight at a power loss are not modeled.
