# The figures of version 0.2.0

These are the baseline against which the relay, the delta copy, the overlay and the proof of each read were judged.
Bold results missed their targets. `git show 48ff492:docs/methods` lists the pages with their commands and conditions.

| Measure | Target | Result |
|---|---|---|
| ***Write stall***: one 8-core machine | | |
| Write stall, one full 64 MiB volume: primary killed / paused / cut off | 1.3 s | 0.16 / 0.94 / 0.98 s |
| ... mirror killed / paused / cut off | 1.3 s | 0.15 / 0.62 / 0.63 s |
| Read stall, longest of all cases | 1.5 s | 1.06 s |
| Write stall, a server with 200 written replicas: killed / paused | 2.2 s | 1.37 / 1.88 s |
| Write stall, 20 such replicas and a small budget | 9.3 s | 6.7 s |
| Write stall at size `full`: killed / paused / cut off / disk lost | 2.8 / 4.2 / 2.8 / 4.2 s | 1.1 / 2.6 / 1.6 / 2.2 s |
| Write stall, a busy 8 GiB volume with a standby, each run | 2 s | 0.04, 0.05, 0.94 s |
| Writers stalled over 30 s at region size, one server lost: without / with standbys | | 3.7% / 0.01% |
| ... 30% of the zone lost | | 55% / 35% |
| Copy rate, of a grant of 60 / 250 / 625 MB/s | 90% | 98% / 98% / **82 to 86%** |
| Neighbors' write p99 during those copies, over the quiet one | 1.5 | 0.8 / 1.1 to **2.3** / **2.7 to 3.9** |
| Start of a server that holds 20 GiB, 12 runs | 1 s | 62 to 202 ms |
| Write stall of that restart, beyond the stop and start | 200 ms | At most 23 ms in the medians |
| Write stall of a drain, disk / tmpfs; of a handover | 100 ms | 32 / 72 ms; 7 / 10 ms |
| False failovers in an hour at peak load | 0 | 0 |
| ***Failure scenarios***: 1,000 servers on one 32-core machine | | |
| Start of 1,000 servers with 40,000 volumes | 180 s | 18 to 27 s |
| Largest idle server | 24 MiB | 22 MiB |
| Idle cluster | 2 cores | **2.5 to 3.7** |
| `server-failure`: read stall, maximum of four failures | 1.5 s | 0.99 s |
| ... write stall, maximum | 1.5 s | 1.05 s |
| `link-flap`: write stall after the heal, p99 / maximum | 1 s / 3 s | 0.62 / 1.4 s |
| ... traffic after the heal, of the affected stored bytes | 1% | 0.26% |
| ... most copies of one volume | 2 | 2 |
| ... busiest 1 s window, of the budget | 100% | 5% |
| `link-cut`: write stall after the heal, p99 / maximum | 1 s / 3 s | **2.6 s** / 2.8 s |
| ... traffic after the heal | 1% | 0.51% |
| `mass-loss`: busiest 1 s window, with a leader change | 100% | 91.5% |
| ... budget used while admissible work waits | 90% | 90.2% |
| ... idle volumes copied before the median writer | 0 | 0 |
| ... growth of packets to `placement` without space | 10% | 0.5% |
| ... mean stall over a lower bound for any order | 1.25 | 1.23 |
| `placement-outage`: 200,000 requests answered or shed | 5 s | 2.0 s |
| ... first grant | 3 s | 1.8 s |
| ... memory of `placement` | Bounded | 34 MiB |
| ... duplicate creates with different servers, of 2,730 placed | 0 | 0 |
| ... divergent copies in 10,000 overlapping races | 0 | 0 |
| `sick-zone`: healthy zones' p99 at 1,000 calls/s, hung / slow / cut off | 50 ms | **101 / 120 / 51 ms** |
| ... rejections on open connections, p99 | 1 s | 0.69 s |
| `gray-failure`: writers off a server with a hung / slow disk | 10 s | 4.4 / 6.2 s |
| ... with a lossy / slow link | 10 s | 6.3 / 6.3 s |
| `control-plane-outage`: stall of healthy pairs, maximum | 1 s | 0.13 s |
| ... write stall after a server's restart | Rejoins alone | 5.1 s |
| `power-blip`: write stall after power returns, maximum | 10 s | 6.5 s |
| ... volumes copied | 0 | 0 |
| Unaffected volumes: stall, maximum | 1 s | Met in 4 of 9 scenarios; **up to 2.2 s** |
| ... write p99 over the quiet one | 1.5 | Met in 3 of 9; **up to 17** |
| ***Separate machines***: 60 machines, and 1,000 servers on 30 | | |
| Wrong reads, lost writes, writes acknowledged with one copy, crashes | 0 | 0 |
| Volumes without exactly two identical replicas on disk afterwards | 0 | 0 of 2,400 |
| Recovery traffic in the busiest second, of the budget | 100% | 94.1% |
| Unaffected volumes: longest stall | 1 s | 0.22 s |
| ... write p99 over the quiet figure, worst fault | 1.5 | 1.46 |
| A machine is destroyed: write stall max | 18.3 s | 15.2 s |
| Power loss on one machine: write stall max | 18.3 s | 10.9 s |
| One machine can send nothing: write stall max | 14.4 s | 13.2 s |
| One machine receives nothing from its peers: write stall max | 30.9 s | 27.7 s |
| Read stall max in these four | 1.5 s | 0.93 s |
| Power loss on a zone: all volumes write after its return | 10 s, no copy | 3.5 s, no copy |
| 30% of a zone flaps for 5 minutes: most copies of one volume | 2 | 2 |
| ... write stall from the return of the pair's link, p99 and max | 1 s, 3 s | 0.50 s, 0.50 s |
| ... traffic after the heal, of the affected bytes | 1% | 0.001% |
| A disk does 10 operations a second: out of the write path | 26.8 s | 18.2 s |
| A link loses 20% of its packets: out of the write path | 31.0 s | **35.4 s** |
| A link has 150 ms of delay: out of the write path | 26.8 s | **Not in 56 s** |
| `placement` is down for 90 s: first grant after its return | 3 s | 2.3 s |
| Sick zone: healthy zones' API p99, control plane hung, slow, cut off | 50 ms; P5 is 200 ms | **63, 55, 52 ms** |
| 1,000 servers through `link-flap`: IOPS | 114,000 | **111,600** |
| ... write stall from the start of the heal, p99 and max | 1 s, 3 s | **2.4 s, 3.8 s** |
| ... traffic after the heal, of the affected bytes | 1% | 0.4% |
| ... most copies of one volume | 2 | 2 |
| ... longest stall of an unaffected writer | 1 s | **5.2 s** |
| ... API p99 in the other zones, worst 10 s | 200 ms | 69 ms |
| ***Healthy I/O***: one 32-core machine | | |
| 4 KiB write, depth 1, disk: mean | 320 us (2.5 local durable writes) | **424 us** (374-496) |
| ... p99 | 850 us | 831 us (651-897) |
| 4 KiB read, depth 1, disk | 155 us | **189 us** (172-206) |
| 4 KiB write, 8 x 32, disk: uniform | 41,400 IOPS | **37,500** (36,500-43,300) |
| ... Zipf | 69,000 IOPS | **52,600** (52,300-63,200) |
| 4 KiB write, 8 x 32, tmpfs | 188,000 IOPS | **166,000** (161,000-175,000) |
| ... server CPU for each | 21 us | **24 us** (23-25) |
| 4 KiB read, 8 x 32, disk | 121,000 IOPS (90% of the disk) | **113,000** (109,000-127,000) |
| ... tmpfs | 344,000 IOPS | 540,000 (532,000-568,000) |
| 1 MiB write, disk | 930 MiB/s (90% of half the disk) | 1,282 (1,201-1,347) |
| ... tmpfs | 2,600 MiB/s | **1,358** (1,229-1,932) |
| Server memory under load | 82 MiB | 73 MiB (72-74) |
| Write p99.9 through checkpoints | As without them: 1.1 ms | **1.5 ms** (1.0-1.6) |
| 4 KiB writes; reads with 4 shards instead of 1 | Scales | 2.7; 2.8 times |
| Write p99 beside a hot volume: its 4 KiB I/O; 1 MiB writes; 1 MiB reads | As alone: 0.95 ms | **1.2; 1.9; 4.4 ms** |
| Idle server with 1,000 attached volumes | Stays idle | At most 0.3% of a core |
| ***Scale***: one 8-core machine, and the region model | | |
| 40,000 failovers among 6,000 servers, with the 1 s lease | 3 s | 2.1 to 2.6 s |
| Controller takeover, until every server has a lease | 5 s | 3.3 to 3.8 s |
| Placement takeover, until every server is answered | 5 s | 3.0 to 3.9 s |
| False failovers in those takeovers and storms | 0 | 0 |
| False failovers in a link cut of 30% of 6,000 servers | 0 | 0 in two runs on 32 cores |
| Scenarios that keep their promises in the simulator, at region size and ten times that | All 9 | All 9 |
| `sick-zone` in the simulator: healthy zones' p99, at region rates and ten times | 50 ms | 11 and 12 ms |
| Placement's scheduler at 6,000 servers, on its one thread | Under 1 core | **1.37 in `link-flap`, 1.04 in `link-cut`**; otherwise at most 0.6 |
| ***Soak***: 24 servers on six cores, 90 minutes | | |
| Wrong reads, lost writes, writes acknowledged with one copy, crashes, leaked replicas | 0 | 0 |
| Recovery traffic in the busiest second, of the budget | 100% | 49% |
| Healthy zones' API p99 | 200 ms | 19 ms |
| Growth an hour: memory of Bulkhead's daemons / of etcd | 25% | 6% / 9% |
| ... descriptors | 25% | 5% |
| ... servers' data files / etcd's files | 25% | 3% / 11% |
| Unaffected volumes: stall, maximum | 1 s | 0.07 s |
| ... write p99 over the quiet one | 1.5 | **5.6** |
| ***Verification*** | | |
| Simulator: failures in a million seeds | 0 | **2**, both fixed; then 0 in 150,000 |
| ... injected bugs caught | 12 | 26 of 26 |
| Black-box check: violations by the product in 5.2 million operations under 3,782 faults | 0 | 0 |
| Fuzzing: failures in 10.8 million inputs | 0 | 0 |

## Healthy I/O

The next two tables are for
a smaller set (`--volume-mib 512 --fill-percent 92`), without aging. Four servers hold
the volumes with two durable replicas, and fio reaches them through NBD. Checksums and
authentication are on, and wire encryption is off, as for the peers. The machine is an otherwise idle
KVM guest with 32 AMD EPYC vCPUs and one virtio disk with ext4, which all servers share.

Each figure is the median (range) of three runs of 5 s on new clusters, alternating with v0.1.0. A
server's log of 48 MiB wraps twice in a run at depth 1, and at least seven times at 8 x 32. Ceph 16.2
with tcmalloc ran three times on the same machine. Vitastor's figures were recorded earlier on a
machine of the same type. The targets are multiples of the best recorded peer, or of the bare file.

Machines of this type differ by 10 to 15%. The first column has an earlier series on another one, with
the same code for these jobs, which met the uniform write target. The 1 MiB and 32 MiB writes
and their roofline ran on a third, for 3 to 4 s.

| Disk | NBD, other machine | Client library | v0.1.0, NBD | Bare file, one copy | Ceph | Vitastor |
|---|---|---|---|---|---|---|
| 4 KiB write, depth 1, us | 396 | 336 | 773 | 128 | 1,938 | 1,190 |
| ... p99 | 700 | 640 | 1,335 | 239 | 2,671 | 3,400 |
| 4 KiB read, depth 1, us | 170 | 95 | 275 | 66 | 587 | 310 |
| 4 KiB write, 8 x 32, kIOPS | 45 | 44 | 38 | 113 | 18 | 11.5 |
| ... Zipf | 61 | 60 | 47 | 119 | | |
| 4 KiB read, 8 x 32, kIOPS | 125 | 127 | 122 | 135 | 68 | 103 |
| 1 MiB write, MiB/s | 1,391 | 1,303 | 790 | 2,064 | 837 | 803 |
| Server memory, MiB | 73 | | 116 | | 858 | 165 |

| tmpfs, NBD | Plaintext | Encrypted | v0.1.0, plaintext | Best recorded peer |
|---|---|---|---|---|
| 4 KiB write, depth 1, us | 134 | 180 | 322 | 660 |
| 4 KiB write, 8 x 32, kIOPS | Above | 125 | 158 | 62.7 |
| 4 KiB read, 8 x 32, kIOPS | Above | 324 | 532 | 172 |
| 1 MiB write, MiB/s | Above | 571 | 1,246 | 1,298 |

Encryption is on by default between machines. A primary decrypts and encrypts a write on one thread,
and OpenSSL 3.0 runs AES-GCM at 3.6 GB/s here. This kernel's default congestion control, BBR, also
paces with timers: with `net.ipv4.tcp_congestion_control=cubic`, encrypted 1 MiB writes were 36% faster.

### The misses

- **Write, depth 1: 33% over.** Both replicas flush one disk, and two concurrent durable writes to bare
  files take 206 us each. NBD adds about 90 us. Polling costs a core for each thread on the path.
- **Read, depth 1: 22% over.** The library needs 29 us more than the disk. The rest is NBD: fio takes
  68 us against a server that does nothing, mostly for its own wakeup.
- **Uniform writes: 9% under; Zipf: 24%.** The disk is saturated. A request costs it about 7 us and a
  block 2 us, and each replica writes a block to the log and then in place. Zipf offsets save only half
  of the second writes. Against the Ceph of this run, uniform writes are twice as fast, not three times.
- **Reads on the disk: 83% of its limit**, and 94% through the library. The disk's own rate varied from
  128,000 to 144,000 between runs.
- **tmpfs, 4 KiB: 12% under.** All four server threads are saturated, with two thirds of their time in
  the kernel. With two shards each, the servers reach 240,000 IOPS at 33 us.
- **tmpfs, 1 MiB: 48% under.** One thread receives, checksums and forwards all of a volume's data. fio
  reaches only 2,360 MiB/s against a server that does nothing.
- **Checkpoints.** Two of a checkpoint's writes can be ahead of a log write on the disk. On the other
  machine, p99.9 was 1.07 ms with checkpoints and 1.03 ms without.
- **Neighbors.** A hot volume may still have 8 small requests, 256 KiB of a write or a whole 1 MiB read
  ahead of its neighbor, on the same thread and disk.
