# Recorded runs: overview

This is the full record of runs from before the release of 0.5.0. The manual has the [current results](../docs/reference/results.md).

These are the figures to decide by. **Bold** results miss their targets. Each method gives the command, the hardware,
the number of runs and the reason for a miss.

## Write stall when a server fails

| Measure | Target | Result | Method |
|---|---|---|---|
| Separate machines at 500 Mbit/s: a power loss under fully written volumes of 1 and 2 GiB with current standbys | 1.5 s | 0.75 s | [Machines](runs-machines.md#large-volumes) |
| ... under 4 GiB: with an unfinished standby / with segments / without a standby | 92 / 25 / 92 s | 9.7 / 0.90 / 79 s | [Machines](runs-machines.md#large-volumes) |
| ... when the surviving member fails next | The same | 83 / 24 / **110 s** | [Machines](runs-machines.md#large-volumes) |
| ... a cut link | 1.5 s | 0.44 to 0.63 s | [Machines](runs-machines.md#large-volumes) |
| ... a reboot by the runbook | 100 ms | **130 ms** | [Machines](runs-machines.md#large-volumes) |
| ... a rolling upgrade from version 0.2.0 | No I/O error | None; stalls of up to 2.3 s | [Machines](runs-machines.md#rolling-upgrade) |
| A killed primary of 2 GiB at 10 Gbit/s, on a busy machine: with a standby / without | Ceph's 1.3 s with three replicas | 0.05 / **4.2 s**; version 0.2.0 had 4.1 s | [Versions](runs-versions.md#write-stall-when-a-server-is-killed) |
| ... of 64 MiB, without a standby | The same | 0.19 s, as in version 0.2.0 | [Versions](runs-versions.md#write-stall-when-a-server-is-killed) |
| Stall p99 at region size: 20% with a writer / all / all, half written | 10 / 70 / 1.5 s | 7.6 / 59 / 1.36 s | [Region model](runs-stall.md#region-size) |
| ... forecasts within 25% or 1 s of the stall | All | 99.1 / **78** / 99.8%; at most 0.7% are too low | [Region model](runs-stall.md#region-size) |
| 16 TiB in segments of 64 GiB: longest stall with reserved standbys / without | 3 / 82 s | 1.09 / 68 s | [Region model](runs-stall.md#region-size) |
| A pair with the chunk table of 16 TiB: from a kill to a write on the promoted standby | 1.5 s | **3.0 s**; 1.5 s at 4 TiB | [Large volume](runs-stall.md#a-large-volume) |
| ... a serving shard's longest turn of the event loop, on a busy machine | 10 ms | **34 ms** | [Large volume](runs-stall.md#a-large-volume) |
| Saturating 4 KiB writes with current standbys, over those without | 0.6 | 0.74 | [Write stall](../docs/concepts/write-stall.md#what-standbys-cost) |
| Writes at depth 1 just after that burst, over those without standbys: rate; p99 | 0.8; 2 | 0.97; 1.1, but **0.7 to 0.8; 3** while standbys catch up | [Write stall](../docs/concepts/write-stall.md#what-standbys-cost) |
| A copy of 96 MiB through a link that is down 2 s in 5 | 35 s | 27 s | [Copies](runs-stall.md#share-of-the-link) |
| A drain under a writer of 200 MiB/s: longest write, three runs on tmpfs | 100 ms | 66 to 89 ms | `bench.copies fast-writer` |
| A reboot by the runbook: longest write, three runs on tmpfs | 100 ms | 20 to 35 ms; under 1 MiB copied back | `bench.copies reboot` |
| A waiting writer's copy, of the link: 1 Gbit/s / 10 Gbit/s without TLS / with TLS | 85% | 88 / 86 / **61%** | [Copies](runs-stall.md#share-of-the-link) |

## Write stall when many servers fail

Each scenario ran once. The 334 separate machines hold 13,333 fully written volumes of 64 MiB, and a fault hits 100 of them.
The runs with 60 servers share one busy machine, and keep their data in memory.

| Measure | Target | Result | Method |
|---|---|---|---|
| The loss of one of three domains on 333 machines, half written, with a writer and a standby for every volume: write stall p99 / maximum | 5 / 10 s | 2.5 / 3.0 s | [Machines](runs-machines.md#the-loss-of-a-domain) |
| ... 70% written, after evacuations had left a quarter of the standbys current | The same | **The whole outage of 30 s** | [Machines](runs-machines.md#a-zone-that-had-lost-its-standbys) |
| ... on the stand-in's 336 server processes, half written, on a busy machine | The same | 4.3 / 5.2 s | [Stand-in](runs-scale.md#a-domain-of-the-stand-in) |
| ... in the region model at 600 servers, 70% written, worst of three seeds | The same | 3.4 / 3.7 s; **44 s** with a shorter warm-up | [Region model](runs-scale.md#the-loss-of-a-domain) |
| `link-flap` on 334 machines: write stall over the whole flap, p99 / maximum | 1.5 / 3 s | 1.41 / 2.2 s; 0.2% of the affected bytes copied | [Machines](runs-machines.md#the-storm) |
| `mass-loss` there, with `placement` down for 90 s: the same | Maximum 86 s | 80 / **101 s** | [Machines](runs-machines.md#the-storm) |
| `isolation-flap` there, with outages of up to 29 s: the same | | 30 / 31 s | [Machines](runs-machines.md#the-storm) |
| ... unaffected volumes in those three: longest stall; write p99 over the quiet one | 1 s; 1.5 | 0.65 to **1.7 s**; 1.4 to **2.7** | [Machines](runs-machines.md#the-storm) |
| ... the healthy zones' API p99 beside a sick zone | 50 ms; P5 promises 200 | **69 ms** | [Machines](runs-machines.md#the-sick-zone) |
| `link-cut` under 40,000 volumes: write stall p99 / maximum | 3 / 5 s | **6.1 / 7.2 s**, nothing copied | [Machines](runs-machines.md#a-link-cut-under-40000-volumes) |
| `isolation-flap` with 60 servers: write stall p50 / p99 | Below the naive policy's 68 / 92 s | 4.0 / 6.1 s | [Scenarios](../docs/internals/scenarios.md) |
| ... bytes copied, of one copy to each target | 110% | **119%** | [Scenarios](../docs/internals/scenarios.md) |

## The control plane in a storm

The servers of the first five rows are synthetic. The last two rows are from one run each on a busy machine.

| Measure | Target | Result | Method |
|---|---|---|---|
| 600 servers lose a domain: all cutovers, from the detection / with the leaders lost | 3 / 6 s | 2.8 / 4.8 s | [Scale](runs-scale.md#the-control-plane) |
| ... 2,000 servers with 470,000 volumes, three runs | 10 s | 8.3, 8.3 and **10.3 s** | [Scale](runs-scale.md#the-control-plane) |
| ... 6,000 servers with 1.4 million volumes, and a link cut there | No reconnection, lost term or false failover | None; 934,000 cutovers in 38 s | [Scale](runs-scale.md#the-control-plane) |
| 6,000 quiet servers: placement's main thread | 0.25 cores | 0.22 cores | [Scale](runs-scale.md#the-control-plane) |
| ... all start in the same second | The zone converges | Healthy after 9.9 s | [Scale](runs-scale.md#the-control-plane) |
| `placement-outage`: first grant after the restart | 3 s | 2.3 s | [Stand-in](runs-scale.md#outages-on-the-stand-in) |
| `power-blip-with-losses`: write stall p99 from the return of power | 20 s | 17.0 s | [Stand-in](runs-scale.md#outages-on-the-stand-in) |

## I/O

| Measure | Target | Result | Method |
|---|---|---|---|
| Uniform 4 KiB writes on 12 GiB of aged volumes, over Ceph's in the same run, at 67% / 92% full | 2.5 / 1.2 | **1.8** / **1.16** (23,000 / 14,900 a second) | [I/O](runs-io.md#an-aged-set-of-12-gib) |
| ... their p99 over Ceph's | 0.5 / 1 | **0.55** / **1.2** (27 / 59 ms) | [I/O](runs-io.md#an-aged-set-of-12-gib) |
| ... Zipf 4 KiB writes | 3.5 / 2.5 | 5.7 (**2.3** in the worst run) / **1.7** | [I/O](runs-io.md#an-aged-set-of-12-gib) |
| ... 16 KiB writes | 2 / 1.7 | 3.2 / 1.9 | [I/O](runs-io.md#an-aged-set-of-12-gib) |
| ... the mix of 4 to 64 KiB | 2 / 1.5 | **1.99** / 2.5 | [I/O](runs-io.md#an-aged-set-of-12-gib) |
| ... sequential read of one volume with a full overlay | Ceph's 976 MiB/s | 1,077 / 1,224 MiB/s | [I/O](runs-io.md#an-aged-set-of-12-gib) |
| ... after 12 s of further uniform writes, on another machine at 67%: uniform / Zipf / 16 KiB writes a second; sequential read | | 18,900 / 29,500 / 5,900; 792 MiB/s. Plan with these | [Versions](runs-versions.md#wire-encryption-on-an-aged-set) |
| ... the same with wire encryption | | 25,400 / 30,200 / 5,800; 578 MiB/s | [Versions](runs-versions.md#wire-encryption-on-an-aged-set) |
| ... uniform / Zipf 4 KiB writes a second at 92% full, with standbys in the spare space | | 10,900 / 10,000; 15,700 / 22,000 without | [Versions](runs-versions.md#standbys-on-an-aged-set) |
| An aged volume's copy rate over a fresh one's, on a busy machine: at once / after idle time | 0.5 / 1 | 0.57 / **0.94** | [Versions](runs-versions.md#copying-an-aged-volume) |
| Fresh volumes on the disk through NBD, over version 0.2.0: 4 KiB writes at 8 x 32 / at depth 1 / 1 MiB writes | 1 | 1.6 / **0.73** / **0.60** | [Versions](runs-versions.md#nbd-and-the-client-library) |
| tmpfs: 1 MiB writes / reads of one volume, over version 0.2.0's | 1.5 / 1.5 | **1.09** / **1.02** | [I/O](runs-io.md#tmpfs-against-version-020) |
| ... 4 KiB writes / reads at 8 x 32 | 1 / 1 | **0.81** / **0.59** | [I/O](runs-io.md#tmpfs-against-version-020) |
| ... 4 KiB writes / reads at depth 1 | 1 / 1 | **0.89** / **0.79** | [I/O](runs-io.md#tmpfs-against-version-020) |
| A store of 2 TiB: restart; memory for each TiB | 3 s; 1 GiB | 2.0 s; 708 MiB | [I/O](runs-io.md#a-store-of-2-tib) |
| A neighbor's write p99 beside a flood over 16 volumes, over the quiet one: 1 MiB / 4 KiB writes | 3 | 2.1 / 2.6 | [I/O](runs-io.md#a-neighbor-beside-a-flood) |
| ... the flood's rate alone, over version 0.2.0's | 0.9 | 1.05 / **0.83** | [I/O](runs-io.md#a-neighbor-beside-a-flood) |

## Snapshots, clones and backups

| Measure | Target | Result | Method |
|---|---|---|---|
| The slowest write beside a snapshot, from 64 MiB to 1 TiB and with 16 segments, on a busy machine | 50 ms | 44 ms; 45 ms without a snapshot. **72 ms** in a run without raised priority | [Snapshots](runs-snapshots.md) |
| The rate through NBD with 100 snapshots over that with none, worst job's median, on a busy machine | 0.9 | 0.92; **0.83** in a shorter series | [Snapshots](runs-snapshots.md#io-with-100-snapshots) |
| From a clone's create to its first acknowledged write, at those sizes: API / command line / library | 1 s | At most 0.18 / 0.30 / 0.50 s | [Snapshots](runs-snapshots.md) |
| Traffic of 200 clones of a 1 GiB image, over that of 200 copies | 10% | 9.0%, on 18 servers | [Snapshots](runs-snapshots.md#200-clones-of-a-1-gib-image) |
| A full backup's rate over the slower of disk and store: directory / S3, on a busy machine | 0.8 | **0.55** to 1.06 / **0.56** to 0.83 | [Backups](runs-backups.md#rates) |
| ... a verified restore's: volumes on the disk / on tmpfs | 0.8 | **0.64** to 1.03 / **0.36 to 0.45** | [Backups](runs-backups.md#rates) |
| An incremental of 1 / 256 MiB, on a 1 GiB and on a sparse 16 TiB volume | Follows the change | 0.12 / 0.94 s and 1.5 / 1.9 s | [Backups](runs-backups.md#incrementals) |

## Segmented volumes

| Measure | Target | Result | Method |
|---|---|---|---|
| Write stall of a volume that is larger than any server: without standbys / reserved | 9.9 / 3 s | 7.6 / 0.14 s | [Segments](runs-segments.md#stall) |
| IOPS over those of one pair: reads / writes | 3 | **2.1 / 2.6** | [Segments](runs-segments.md#iops) |
| Longest write during snapshots of 256 segments, on a busy machine | 50 ms more than without | 31 to **109 ms**; 20 to 37 ms without | [Segments](runs-segments.md#writes-during-snapshots) |
| Create, attach, snapshot, revert, clone or undelete at 16 TiB | | 0.1 to 0.4 s | [Segments](runs-segments.md#operations-at-16-tib) |
| The control plane at ten times the region, with segments | Holds | 40,000 failovers in 2.8 and **3.7 s** | [Segments](runs-segments.md#the-control-plane) |

## Hypervisors

| Measure | Target | Result | Method |
|---|---|---|---|
| Live migration: the destination's first write, median / maximum | 200 ms | 22 / 29 ms; 40 / 54 ms with 16 segments | [Pauses](../docs/using/attaching.md#measured-pauses) |
| Agent upgrade: I/O pause with one volume, median / maximum | 500 ms | 72 / 75 ms | [Pauses](../docs/using/attaching.md#measured-pauses) |
| ... with 200 degraded volumes and 1 GiB of waiting writes | 500 ms | 255 / 270 ms | [Pauses](../docs/using/attaching.md#measured-pauses) |

## The API and the command line

| Measure | Version 0.2.0 | Result | Method |
|---|---|---|---|
| Create a volume: API / command line | 3.9 / 24 ms | 4.7 / 34 ms | [Versions](runs-versions.md#the-api-and-the-command-line) |
| Create / list 10,000 volumes | 1.0 / 0.37 s | 1.4 / 0.81 s | [Versions](runs-versions.md#the-api-and-the-command-line) |

## One tenant's load on the API and the agent

Each is the median of three runs' p99, on 32 cores at a load average of about 50. Alone, the call takes 12 ms and the write 4.5 ms.

| Measure | Target | Result | Method |
|---|---|---|---|
| Another tenant's call, beside invalid 8 KB bodies on 200 connections | 50 ms | 16 ms; version 0.2.0 had 240 ms | [Fairness](../docs/internals/scheduling.md#measuring) |
| ... beside a loop of creates and deletes | 50 ms | 19 ms | [Fairness](../docs/internals/scheduling.md#measuring) |
| A full zone's 507, beside 4,500 other refusals a second | Prompt | 14 ms; 0.2.0 had 1,002 ms | [Fairness](../docs/internals/scheduling.md#measuring) |
| Another tenant's write, beside a client that reads no replies | No change | 4.4 ms | [Fairness](../docs/internals/scheduling.md#measuring) |

## Cost of the safety fixes

The figures above are of version 0.3.0. These compare it with commit c259a226, as the median (range) of three alternating runs of 6 s on an
otherwise idle KVM guest with 32 AMD EPYC vCPUs and one disk. The host had other guests, and the ranges of the rates overlap.

| Through NBD | 0.3.0 | With the fixes |
|---|---|---|
| 4 KiB writes a second, 8 volumes at depth 32 | 42,800 (37,600-43,000) | 37,700 (37,600-41,100) |
| ... server processor time for each, in us | 105 (103-108) | 139 (135-147) |
| 4 KiB writes a second at depth 1 | 1,640 (1,560-2,480) | 2,290 (2,110-2,600) |
| 1 MiB writes a second | 1,054 (991-1,348) | 1,087 (1,002-1,123) |
| 4 KiB reads a second, 8 volumes at depth 32 | 114,000 (110,000-147,000) | 132,000 (110,000-149,000) |

```sh
PYTHONPATH=tests python3 -m bench --no-aging --volume-mib 128 --servers 2 --shards 4 --interfaces nbd \
  --repeat-count 1 --seconds 6 --jobs write-8x32 read-8x32 write-qd1 write-1m
```

A machine without idle processors [loses more](failed-flush-of-another-shard.md).

## Verification

| Measure | Target | Result | Method |
|---|---|---|---|
| Simulator: failures in 260,000 seeds | 0 | **4** | [Verification](runs-verification.md#simulator) |
| Black-box check: lost writes or wrong reads in 620,000 operations | 0 | 0 | [Verification](runs-verification.md#black-box-check) |
| Soak: violated promises; fastest growth of a resource in an hour | 0; 25% | 0; 21%, and **53%** with the controller's event history while it fills | [Verification](runs-verification.md#soak) |
