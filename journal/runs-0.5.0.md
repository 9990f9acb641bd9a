# Recorded runs: version 0.5.0 against 0.4.0, 0.1.0 and Ceph

The manual has the [medians](../docs/reference/results.md) and the commands. Cells are medians (ranges) of three alternating runs on otherwise idle virtual machines with 32 cores and no AVX-512.
The stall and tmpfs figures are of commit f27f2423, the aged disk's of de5d16e7, and the rest of 0db2700d. Some builds had [experimental switches](missed-speed-targets.md), which were off. The earlier versions are 8bbe6a0d and a65c7d6.

## Write stall

This is `measure_primary_kill` of `bench.versions` with network namespaces, wire encryption and default recovery settings, extended by a pause and a firewall. One version's six cases ran at once, in separate clusters on tmpfs.
The primary had changed after every run. Version 0.1.0 gave neither volume a standby, and 0.4.0 only the large one. Two further cases without standbys did not run, because the script called the API from the wrong namespace.

| Longest write, s | 0.5.0 | 0.4.0 | 0.1.0 |
|---|---|---|---|
| 64 MiB, killed | 0.028 (0.027-0.029) | 0.15 (0.14-0.19) | 0.81 (0.64-0.90) |
| ... paused | 0.79 (0.77-0.99) | 0.79 (0.76-0.93) | 0.90 (0.89-0.96) |
| ... cut off | 0.87 (0.85-0.89) | 0.93 (0.80-0.94) | 0.95 (0.90-0.96) |
| 2 GiB, killed | 0.030 (0.025-0.032) | 0.028 (0.028-0.030) | 3.9 (3.7-4.7) |
| ... paused | 0.92 (0.78-0.99) | 0.84 (0.81-0.87) | 4.3 (4.2-5.5) |
| ... cut off | 0.96 (0.95-1.00) | 0.81 (0.80-0.90) | 4.5 (4.3-5.4) |

The last row is worse than in 0.4.0. Silent failures without a large copy spread from 0.76 to 1.00 s in all versions, so it is probably the phase of the heartbeats.

Without standbys, `bench.versions stall` on tmpfs gave 0.10 (0.09-0.11) s for 64 MiB and 2.48 s in all three runs for 2 GiB, at commit 25cf6d10 and without encryption. No earlier version ran beside it.

## Deep queues

| tmpfs, encrypted | 0.5.0 | 0.4.0 | 0.1.0, without standbys | Ceph, in plaintext |
|---|---|---|---|---|
| 4 KiB writes, kIOPS | 67 (57-70) | 88 (86-95) | 98 (97-109) | 11.7 (10.2-12.9) |
| ... p99, ms | 9.8 (9.4-10.9) | 5.3 (4.9-5.5) | 5.8 (5.6-5.9) | 50 (45-57) |
| ... servers' time, us | 64 (61-75) | 45 (42-47) | 40 (36-41) | 903 (898-1,000) |
| ... KiB sent to standbys | 4.0 | 0.3 (0.3-0.6) | 0 | |
| 16 KiB writes, kIOPS | 24 (22-29) | 34 (31-39) | 43 (41-48) | 10.3 (8.6-12.2) |
| 4 KiB reads, kIOPS | 180 (172-196) | 190 (182-211) | 295 (247-298) | 55 (50-57) |
| 1 MiB writes, MiB/s | 469 (458-608) | 368 (309-495) | 488 (436-495) | 892 (882-923) |
| 1 MiB reads, MiB/s | 915 (681-953) | 803 (785-808) | 917 (655-979) | 2,492 (2,445-2,574) |

Ceph ran once after the others, with tcmalloc, while the machine waited 205 s for its host's processors. The manual therefore gives the better figures of two earlier series where they exist.

**Version 0.1.0 is as fast or faster in every job here.** It writes no third copy, and asks no mirror before a read. The streams do not keep up with 1 MiB writes, of which 5 to 10% reached a standby during the job.

## Single requests

| tmpfs, encrypted | 0.5.0 | 0.4.0 | 0.1.0 |
|---|---|---|---|
| Write, us | 290 (242-312) | 291 (262-317) | 415 (395-453) |
| Read, us | 138 (132-176) | 183 (173-202) | 263 (233-278) |
| Polling off: write, us | 565 (494-594) | 777 (677-795) | 426 (382-452) |
| ... time of the servers and the agent, us | 528 (471-555) | 858 (764-870) | 368 (336-393) |
| ... read, us | 312 (287-320) | 368 (359-402) | 242 (231-246) |
| ... time of the servers and the agent, us | 319 (295-327) | 315 (309-342) | 194 (182-195) |
| ... pgbench, 1 client, commits a second | 620 (569-700) | 536 (499-656) | 711 (663-814) |
| ... 4 clients | 1,519 (1,350-1,567) | 1,229 (1,168-1,510) | 1,632 (1,566-1,804) |

**The loss of pgbench on a shared disk did not recur.** With four clients and runs of 5 s, it made 1,134 (1,073-1,177) commits a second against 1,118 (1,073-1,140), with a p99 of 22 against 24 ms.
A single write on that disk took 1,028 (997-1,058) against 1,196 (1,124-1,223) us.

## Front ends

| kIOPS | NBD | vhost-user-blk | The agent's time, us |
|---|---|---|---|
| Write; read at depth 1 | 6.0; 9.2 | 10.4; 22.4 | 174; 113 against 100; 46 |
| Writes, 1 x 128 | 68 (63-69) | 84 (79-93) | 14 against 8.4 |
| Reads, 1 x 128 | 64 (61-66) | 164 (163-173) | 15 against 5.0 |
| Writes; reads, 4 x 32 | 70; 123 | 80; 142 | 27; 25 against 16; 15 |
| 16 KiB writes; reads | 31 (27-33); 89 | 32 (28-34); 105 | 38; 32 against 30; 19 |
| 1 MiB writes | 1.18 (1.18-1.24) | 1.14 (0.98-1.24) | 865 against 695 |
| 1 MiB reads | 2.19 (2.05-2.21) | 2.19 (2.10-2.28) | 418 against 342 |

## An aged disk

Each version had its own set, with standbys and encryption. In one run of 0.4.0 at 67%, only 8 to 12 volumes had a standby, and it gave the best rate of uniform writes.

| kIOPS | 67%: 0.5.0 | 0.4.0 | 92%: 0.5.0 | 0.4.0 |
|---|---|---|---|---|
| Uniform 4 KiB writes | 9.5 (7.8-12.8) | 13.6 (8.5-20.8) | 13.9 (13.8-13.9) | 11.2 (10.8-11.9) |
| Zipf 4 KiB writes | 9.6 (8.9-14.3) | 11.9 (10.9-13.3) | 13.4 (11.7-13.4) | 12.1 (12.0-14.4) |
| 16 KiB writes | **3.1 (2.4-3.6)** | 5.9 (4.6-6.2) | **3.6 (3.2-3.7)** | 7.6 (6.8-7.9) |
| A mix of 4 to 64 KiB | 3.3 (2.5-5.0) | 7.2 (3.4-8.2) | 6.9 (5.4-8.3) | 7.3 (6.9-7.7) |
| 4 KiB reads | 98 (80-105) | 76 (65-96) | 109 (107-111) | 102 (86-104) |
| 1 MiB reads, MiB/s | 855 (651-856) | 612 (584-654) | 828 (807-993) | 836 (670-854) |

**16 KiB writes have lost half of their rate,** also at 92%, where few volumes have a standby. The engine alone had [gained](measured-disk-costs.md#timings) on a disk that stayed fast.

The guess was that the disk's measured cost sent these writes in place by mistake. A further series at 92%, on another machine, fixed that cost and repeated the job four times. The guess was wrong: the probe measured 11 to 32 blocks, which favors runs.

| kIOPS | Zipf 4 KiB writes | Then 16 KiB: first 2 s | Second | Third | Fourth |
|---|---|---|---|---|---|
| The measured cost | 10.8 (10.2-15.4) | **2.8 (2.3-2.8)** | 4.0 (3.4-4.8) | 4.3 (3.8-5.0) | 5.2 (5.2-7.8) |
| A cost of 32 | 14.2 (13.2-17.4) | 2.8 (2.3-3.2) | 4.1 (4.0-7.2) | 5.1 (4.7-5.4) | 4.8 (4.7-9.2) |
| A cost of 2, which favors writing in place | 9.9 (9.6-11.0) | 6.2 (5.9-8.8) | 6.4 (5.9-9.1) | 5.5 (5.4-5.6) | 5.9 (5.4-6.0) |

So most of the loss is a transient after small writes that went to runs, with a p99 of about 550 ms. The likely cause is that their overlay, which is [larger than in 0.4.0](overlay-on-a-full-disk.md), is merged meanwhile.
A low cost avoids it but slows Zipf writes, so nothing was changed. Slower merges were not tried. Version 0.4.0 was not in this series, so a smaller lasting loss is possible, and the loss at 67% was not traced.

## Clones and standbys

Without standbys, 200 clones of 1 GiB sent 18 GiB. With the default settings, that benchmark apparently exhausted a machine's memory through tmpfs: every clone gets a standby, which shares nothing with the image.
A smaller run, of 40 clones of 32 MiB, sent 113% of 40 copies. That space is taken back when it is needed, and the traffic stays within the budget. A standby that shares a fetched snapshot would avoid it, and was not built.

## Idle memory

Two scenarios had reported idle servers of 34 to 60 MiB. They sample within seconds of filling the volumes, and an event loop returns its unused buffers only every 2 s.
A server's anonymous memory was 4.4 MiB when new, 32 to 35 MiB just after saturating writes, 8 to 12 MiB after 5 s, and 6 to 8 MiB after 10 s. Another 23 MiB are pages of the program and its libraries, which all servers share.
That shows no leak, but even a new server has 27 MiB and misses the target of 24.
