# Recorded runs: the write stall

This is the full record of runs from before the release of 0.5.0. The manual has the [current results](../docs/reference/results.md).

The conditions behind the [results](runs-overview.md), the reasons for their misses, and further figures.

Unless a section says otherwise, a figure is the median of three runs on an otherwise idle 8-core AMD
EPYC virtual machine, at commit 0751183. All servers of a run share one virtual disk, which reads 940 or
writes 1,330 MB/s. The [journal](write-stall.md#every-case-against-v010-at-0751183) has the
ranges and floors, beside alternating runs of v0.1.0.

## Server failures

```sh
sudo PYTHONPATH=tests python3 -m bench.stall --builds build [OTHER_BUILD] --cases single crowded-killed
```

`bench/stall_cases.py` defines the cases. Each runs real processes in network namespaces under a
skewed, open-loop load that verifies every read. A blackhole route cuts a server off.

| Case | Load, IOPS | Copy floor, s |
|---|---|---|
| `single`: 625 MB/s granted | 1,000 | 0.11 |
| `crowded-*`: replicas of 4 MiB | 10,000 | 0.57 |
| `small-budget`: 52 MB/s, of which rejoin holds 39 | | 6.2 to 6.5 |
| `large-standby`: 625 MB/s granted, on tmpfs | 5,000 | 13.7 |

A silent primary's floor is its lease, 0.76 to 1.01 s. A killed primary's lease also runs out if the controller
[sees no exit](../docs/internals/replication.md#leases-and-failover). Without
a standby the 8 GiB volume stalled for 50 s on these machines, which fault in tmpfs pages at 200 MB/s.

## The `full` size

`make scenario NAME=server-failure SIZE=full`: 20 servers at 125 MB/s, a budget of 500 MB/s, 200 full
64 MiB volumes of which a quarter are written, two of 4 GiB, 5,000 IOPS. One run, on tmpfs on a busy
32-core machine. No failed server held a 4 GiB volume.

## Region size

`sim/region/compare_policies.py stall-targets` pools 100 independent failures of one server in
[the region model](../docs/internals/recovery.md#the-region-model): 600 servers, and 140,000 volumes with a mean of 4.8 GB, 92% provisioned.
The stalls include 1 s of detection and the round trips of a promotion.

| Zone | Standbys | Stall p50 | p99 | Target | Over 30 s | Forecasts within 25% or 1 s | Too low |
|---|---|---|---|---|---|---|---|
| Fully written, 20% have a writer | 7,284 | 1.6 s | 7.6 s | 10 s | 0.01% | 99.1% | 0.3% |
| Fully written, all have a writer | 985 | 3.0 s | 59 s | 70 s | 5.7% | **78%** | 0.7% |
| Half written, all have a writer | 108,484 | 1.02 s | 1.36 s | 1.5 s | 0.03% | 99.8% | 0.1% |

The second run ends each failure after 90 s, which cuts off 0.2% of the stalls, and the third after 30 s, which cuts off 0.03%.
The forecast assumes that all written volumes have a waiting writer. Half of the second zone's volumes are written less than once
in 3 s, so it is often too high there. It is accurate for 90% of those that are written within a second of the failure.

Every volume has a target in all three zones. In the first, the longest stall is 203 s, against a limit of 243 s: 1.5 s plus 1.25
times the copy at 85% of the link. Of all its stalls, 9% exceed that limit for their own size.
[The journal](layouts-compared.md) compares the layouts in larger failures.

`compare_policies.py segments` fails the servers of one busy volume of 16 TiB, in segments of 64 GiB. Without standbys, its floor is
the copy of one segment over one link, 65 s.

## Share of the link

`PYTHONPATH=tests python3 -m bench.copies link-share --directory /dev/shm` kills the mirror of a volume of random data, under the
default server cap and a budget of 100%. The share is the volume's size over the whole stall. The cap and the packet headers
leave at most 88.8%. The runs were on a 32-core machine with a load average of 80 to 140.

| Link | Shards | TLS | Share of each run |
|---|---|---|---|
| 1 Gbit/s | 8 | Yes | 88.4, 88.4, 88.5% |
| 10 Gbit/s | 1 | No, as on loopback | 87.2, 86.4, 82.7% |
| 10 Gbit/s | 1 | Yes, as between machines | **60.3, 62.7%** |
| 10 Gbit/s | 4 | Yes | **61.7, 59.7%** |

**The miss.** One thread on each server encrypts or decrypts the whole copy. For 3 GiB it ran for 2.4 to 3.5 s and waited up to 1.5 s
for a core, where 85% allows 3.0 s in all. At a load average of 40 the share was 56 to 67%. It has not been measured on an idle machine.

The flapping link carried random data under a budget of 11 MiB/s, in one run.

## A large volume

`PYTHONPATH=tests python3 -m bench.large_volume --directory /dev/shm --gib 16384` gives each of a volume's 67 million chunks a row, and
16,384 of them a data block. It builds a standby on the third server, and kills the mirror and later the primary. Each returns as the next
standby, which compares its chunks with the source's. There were two runs, on a 32-core machine with a load average of 20 to 60.
The figures are the servers' highest `longest_loop_turn_seconds`. That is wall time, so it includes waits for a processor.

| Phase | Longest turn, ms; the target is 10 |
|---|---|
| Fill | **11 and 14** |
| Copy to the standby | **26 and 34** |
| Comparison with a returned member, on the members | 9.5 and **11** |
| Delete, in its first 20 s | 6.7 and **10.4** |
| Start of a server, until it registers | **3,100 and 3,700** |

The turns of a start grow with the store, and come before the shard serves anything.

In the second run, the first write was acknowledged **3.0 s** after the kill of the mirror, and **2.8 s** after that of the primary. The target is 1.5 s.
That time was 1.0 to 1.5 s at 4 TiB, and 0.1 s at 128 GiB. To list what the standby lacks, the source visits every row of the pair, and
[segments](../docs/using/segments.md) divide that work. A new copy receives no empty chunk, so the standby held only 16,384 rows, and a copy of terabytes of data has not been timed.

## Copy rate and neighbors

The rate is the copy floor over the whole stall, so it counts only payload, and includes admission and
cutover. The neighbors are volumes on the copy's source and target. A range covers two machines.

**The misses.** A copy at 625 MB/s reads and writes 1,250 MB/s of the one disk, which is about its limit.
`fio` alone misses the p99 target on that disk too: beside 250 MB/s of reads and writes, a small
synchronous write's p99 goes from 1.0 to 1.8-2.1 ms. A shallower queue would bring the ratio to 1.5 to
2.3, and lengthen the stall by a third. Set `bandwidth` and the server cap to suit the disk.

## Restart, drain and maintenance

```sh
PYTHONPATH=tests python3 -m bench.restart --gib 20 --repeat-count 3 --directories /dev/shm /tmp
PYTHONPATH=tests python3 -m bench.planned_changes --directory /tmp
```

Each volume gets 100 verified requests a second through the agent. A start lasts until the server has
registered; it follows SIGTERM or SIGKILL. The drain has 32 full volumes of 32 MiB on four servers, and
the default budget.

## False failovers

```sh
PYTHONPATH=tests python3 -m bench.steady_load --servers 100 --directory /dev/shm
```

100 servers and 4,000 volumes on tmpfs, at 2.9 IOPS per volume (11,600 IOPS, 147 MB/s). None of the 41.8
million requests got a wrong answer, the write p99 was 8.2 ms, and the longest stall 0.23 s. Rebalancing
was off, because its planned handovers also change epochs. One run, of commit 74d6361.
