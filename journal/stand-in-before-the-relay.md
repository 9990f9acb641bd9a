# The stand-in before the relay

These are the scenarios of version 0.2.0 with 1,000 servers on one machine. Their stalls led to the relay and to delta copies.

## Method

The [`stand-in`](../docs/internals/scenarios.md) is 1,000 server processes in three zones, with 40,000 volumes of 64 MiB
and 8% spare. Each figure is the last run of

```
python3 -m scenarios NAME --size stand-in --data-directory /dev/shm [--iops N]
```

The machine is a KVM guest with 32 AMD EPYC vCPUs, 125 GiB and Linux 7.3. Low-priority builds, other
tests and a small cluster ran beside every run. Disks are files on tmpfs, so a flush costs nothing.
Volumes store 512 KiB in zone `a` and 64 KiB elsewhere, 8.8 GB in all. The load is 15,000 IOPS on 10,000
writers unless stated. The machine saturates at 50,000 IOPS, so the peak of 114,000 needs
[separate machines](runs-machines.md). Before Linux 6.15,
[idle links reconnect](../docs/internals/recovery.md#reconnection) too, and a heal costs more than shown here.

No run violated a check, except the naive control.

## The storm

In `link-flap`, 100 of zone `a`'s 334 servers flap for 5 minutes, at 30,000 IOPS. The budget is 220 MB/s,
of which rejoin's share leaves copies 2.9 MB/s: enough to copy the affected volumes in 21 minutes, as in
a real zone. The stall after the heal is over the volumes that were stalled.

![Timelines of the same storm under Bulkhead and under naive recovery](stand-in-storm.png)

| | Bulkhead | Naive |
|---|---|---|
| The four `link-flap` targets | Met | Busiest window **206%**; after the heal **15%** copied, stall p99 **4.4 s**; **23** copies of one volume |
| Recovery traffic in all | 1.0 GB | 29 GB |
| Write stall over the whole storm, p50 / p99 | 23 s / 35 s | 15 s / 57 s |
| Affected writers stalled over 30 s | 3% | 18% |
| Exposure, volume-seconds | 853,000 | 623,000 |
| Load average | 203 | 414 |

`--inject-bug naive_recovery` selects the naive policy. It has the lower median and exposure, because
nothing limits its copies of these small volumes.

## Runs

| Scenario | Load average | Conditions, and figures without a target |
|---|---|---|
| `server-failure` | 156 | 40,000 IOPS. The copy floor is 0.02 s |
| `link-cut` | 101 | 40,000 volumes of 256 KiB in one zone of 1,000 servers |
| `mass-loss` | 119 | Budget 174 MB/s; 20,000 writers, of which the affected store 2 MiB. Write stall p50 22 s, p99 79 s; exposure 389,000 volume-seconds. No writer waits 36 s after servers are added |
| `placement-outage` | 128 | Budget 334 MB/s; 20,000 writers. Both members were seen sealed in 4,623 races. A zone in a mass loss refuses every create, so 100,000 more meet a restart before the loss: 4,096 are placed and the rest shed or expired, in 1.1 s |
| `gray-failure` | 153 | No healthy server is declared failed |
| `control-plane-outage` | 120 | The restarted server first waits 5 s for a controller |
| `power-blip` | 142 | |

On the stand-in, `mass-loss` runs out of space, so its order is judged in the
[region model](../docs/internals/recovery.md#the-region-model). `bulkhead-region mass-loss --standby 0 --warm-up 5` gives a
mean stall of 74 s and an exposure of 27 million volume-seconds.

## The sick zone

The 10,000 callers connect at once in each phase. Their first answers have a p99 of 4.0 to 6.3 s, which
includes their handshakes, and the deadline of 5 s for the calls that were in flight.

The healthy zones keep the promise of 200 ms, but miss the target in 8 of the 12 phases of four runs:
25 to 120 ms, at load averages of 101 to 186. Most seconds have a p99 of 15 to 45 ms. The exceptions are
the seconds in which the callers connect (up to 150 ms), and in some phases the one in which they
close (up to 530 ms), whose cause is not established. With the same callers and calls on a cluster of
24 servers with a hung zone, no second of two runs had a p99 over 37 ms.

## The heal of `link-cut`

A heal costs each server about 55 ms of processor time, and 1,000 servers share 32 cores. A third of it
is in OpenSSL, for sessions that are already resumed, and 38% in the kernel. With 70 servers, and the
same volumes and load on each, the p99 is 0.38 s.

## The idle cluster

The servers take 1.6 cores, `controller` and `placement` 0.6, and nine etcd members 0.6. The first two
are the cost of 4 heartbeats and 2 reports a second for each server, and their answers.
[Fewer messages](thousand-servers.md#idle-processor-time) would not reach the target.

## Unaffected volumes

All zones share the processors here. At 30,000 IOPS the busiest server threads run for 11% of the time
and wait for a processor for 50%, so the hottest volumes stall at times that no fault explains. At 15,000 IOPS the
stalls fall in the seconds in which hundreds of servers start or reconnect. `result.json` lists the
volumes that stalled longest, with their write rates.

| Scenario | Stall, p99 of the volumes | Stall, maximum | Write p99, quiet | Ratio with faults |
|---|---|---|---|---|
| `server-failure` | 0.23 s | **1.48 s** | 590 ms | 0.8 |
| `link-flap` | 0.44 s | **2.24 s** | 70 ms | **3.5** |
| `link-cut`, two volumes | 0.08 s | 0.59 s | 6 ms | **12.9** |
| `mass-loss` | 0.41 s | **1.17 s** | 10 ms | **7.8** |
| `placement-outage` | 0.18 s | 0.53 s | 12 ms | **4.3** |
| `sick-zone` | 0.56 s | **1.96 s** | 11 ms | **16.7** |
| `gray-failure` | 0.05 s | 0.09 s | 16 ms | 1.0 |
| `control-plane-outage` | 0.04 s | 0.13 s | 12 ms | 1.0 |
| `power-blip` | 0.28 s | **1.32 s** | 11 ms | **17.1** |
