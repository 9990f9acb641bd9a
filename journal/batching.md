# Batches, threads and the cost of a request

## Problem

With standbys and encrypted connections, deep 4 and 16 KiB writes on tmpfs ran at 0.72 of 0.4.0's rate, where the aim was twice.
1 MiB requests had gained a fifth instead of 2.2 to 2.5 times. The plan was to make a volume's batch the unit of messages, records and scheduler tickets.

All figures are from four servers on tmpfs, eight volumes of 64 or 96 MiB, fio through NBD and `encryption = "always"`, as in `bench.data_path`. Cells are medians (ranges) of
alternating runs. The **idle** machine has no AVX-512, so it uses OpenSSL's cipher. The **loaded** one has it, and ran the cluster at a raised priority beside a load average of 50 to 140.
On both, the runs of one setting spread by 10 to 20%.

## The slower writes are the third copy

| 4 KiB writes, 8 x 32, loaded | Servers' time for each, us | KiB sent to standbys for each |
|---|---|---|
| 0.4.0 without standbys (one run) | 40 | 0 |
| Now without standbys | 35 (30-38) | 0 |
| 0.4.0 with standbys | 41 (35-43) | 0.8 |
| Now with standbys | 55 (52-56) | 4.0 |

Each replica costs about 18 us, and the standby is no exception. 0.4.0 is faster because its standbys fall behind under such a load.
A stream could do the same whenever its shard is saturated. That was not built, because it would bring back the stall that [streams](standby-streams.md) removed.

## Profiles

These are shares of `cpu-clock` samples in percent, before the changes below, with standbys, on the loaded machine.

| | 4 KiB write, servers | 4 KiB read, servers | 1 MiB write, servers | ... agent | 1 MiB read, servers | ... agent |
|---|---|---|---|---|---|---|
| Kernel: tmpfs | 23 | 13 | 18 | | 20 | |
| Kernel: sockets | 12 | 13 | 21 | 36 | 18 | 44 |
| Kernel: wakeups and switches | 7 | 12 | 19 | 31 | 31 | 17 |
| Kernel: other | 5 | 8 | 4 | 5 | 5 | 6 |
| TLS | 8 | 8 | 14 | 12 | 10 | 17 |
| Copies, OpenSSL's included | 7 | 5 | 7 | 10 | 6 | 7 |
| Allocation and reference counts | 9 | 16 | 4 | 2 | 2 | 4 |
| Checksums | 4 | 1 | 5 | | 4 | |
| The store's indexes and disk queues | 14 | 8 | 3 | | 1 | |
| **Protobuf, sessions, replication, scheduler and streams** | **7** | **9** | 2 | 1 | 2 | 2 |
| The event loop and the rest | 7 | 8 | 3 | 3 | 3 | 4 |

**The plan was a wrong guess.** System calls, log writes and acknowledgements are batched already. Batched messages, records and tickets could remove only a part of the bold row and of
the allocations, so they were not built. Twice 0.4.0's rate would leave 21 us for three replicas, and the kernel alone takes 25.

## What was kept

| Change, by itself | Result |
|---|---|
| After a full receive of 64 KiB, the next takes up to 256 KiB | 16 KiB writes: 35.1 (29.1-35.5) against 30.8 (28.7-32.4) kIOPS idle, and 35.6 (32.5-37.8) against 31.1 (29.7-37.9) loaded, with a tenth less processor time. No change for 4 KiB, or for the p99 of a neighbor at depth 1 (nine runs) |
| A cache of small objects behind `operator new` | The allocator's share falls from 8.2 to 3.3% for reads and from 6.5 to 4.7% for writes, and in the agent from 7.3 to 3.2% and from 4.7 to 2.8%. The rates rose by 2 to 3%, which is within the noise |
| A stream shares a write of 256 KiB or more instead of copying it | One copy less. It was not measured by itself |
| Each busy standby gets its write rate before any gets a reserve | See below |

**The rounding of grants did waste the budget.** Standbys were served in order, each with 1.5 to 3 times its write rate. Of six streams of 3 MiB/s on a link with 25 MiB/s for them, three got 8 MiB/s and
three got nothing of their own. All six now get their rate. A prototype with only the smaller requests, together with the smaller bursts below, was current 2.4 instead of 4.1 s after
a burst. The final version also hands out the former reserve when there is room, and has only the unit test's figures.

## What failed

**A send thread for each event loop.** It encrypted and sent every backlog of 32 KiB or more, and shared the TLS session with the loop under a lock. By the profile, that is a fifth to a half of a loop's time.

| Idle machine | Before | With the thread | Servers' time for a request, us |
|---|---|---|---|
| 4 KiB write, 8 x 32, kIOPS | 76 (60-77) | 76 (71-81) | 56; 68 |
| 16 KiB write, with the larger receives | 35 (29-35) | 34 (34-37) | 132; 174 |
| 4 KiB read, 8 x 32 | 235 (205-235) | 201 (201-215) | 17; 27 |
| 4 KiB write, 1 x 128 | 45 (44-46) | 42 (41-47) | 59; 71 |
| 1 MiB write, MiB/s | 645 (597-707) | 645 (609-704) | 4,100; 5,200 |
| 1 MiB read | 802 (774-876) | 681 (675-709) | 2,100; 2,900 |

The thread was a third to fully busy, and the loops gained nothing. The likely cause is that each byte then crosses to another core's cache once more; the machines have no hardware counters to show it.

| Other attempt | Result |
|---|---|
| Sends of 16 KiB or more on a kernel thread | Idle: 0.87 for 4 KiB writes, 0.80 for reads |
| The agent holds a deep queue's sends for 50 or 150 us, or spins to a loop period of 100 us | Idle: 0.91 to 0.95 for writes, 0.94 to 0.97 for reads |
| With the send thread: CUBIC, Reno, an eightfold unsent limit, parts of 128 or 512 KiB, a Unix socket buffer of 4 MiB | Idle: 529 to 679 MiB/s of writes and 606 to 870 of reads. None is clearly above the unchanged program |
| No kernel thread for large sends, with 512 KiB for each send and receive | Loaded: 1.15 for writes and 1.10 for reads, with 12 to 28% less time in the servers and the writing agent. But a neighbor's mean latency beside 1 MiB reads rose from 0.8 to 1.5 ms, also with 256 KiB |
| glibc's own cache with 256 or 4,000 entries | About one point of the allocator's share for writes. It needs an environment variable, and is never trimmed |
| A bitmap before the set of one-bit differences in the log's sector table | The function's share stayed at 1.7% |
| Passes in bursts of 0.5 ms and 32 KiB instead of 100 ms and 1 MiB | Idle: a p99 of 0.68 instead of 0.73 ms at depth 1, within the noise |

## Depth 1 beside lagging standbys

On the idle machine and with encryption, depth-1 writes just after a burst ran at 3,805 (3,466-4,186) a second against 3,953 (3,222-4,025) with current standbys, and their p99 was 0.74 against 0.67 ms.
That was before these changes. The threefold p99 in [standby-streams.md](standby-streams.md) is for plaintext, where the quiet p99 is lower, and was not measured again on an idle machine.

## Against 0.4.0

These are five runs on the loaded machine with standbys, and include every change since 0.4.0.

| Job | 0.4.0 | Now | Ratio | Aim |
|---|---|---|---|---|
| 4 KiB write, 8 x 32, kIOPS | 96 (87-108) | 70 (67-76) | **0.73** | 2 |
| ... p99, ms | 7.9 (7.4-8.7) | 14 (12-20) | | |
| 16 KiB write, 8 x 32 | 37 (36-38) | 31 (28-33) | **0.84** | 2 |
| 4 KiB read, 8 x 32 | 172 (170-211) | 188 (177-203) | 1.09 | 1.5 |
| 1 MiB write, MiB/s | 485 (451-543) | 510 (486-635) | 1.05 | 2.5 |
| 1 MiB read | 734 (630-993) | 957 (806-1,053) | 1.30 | 2.2 |

One volume's 4 KiB writes at depth 128 ran at 40 (35-43) kIOPS through vhost-user-blk and at 33 (31-36) through NBD, with the load generator on the loaded machine. The aim was 2.5 times.
On the idle one, fio's 45 kIOPS already saturate the primary's thread, so no front end can reach that.

A volume's primary is its busiest member, and also feeds the stream. Streaming from the mirror would relieve it and its link. That changes which failures interrupt a stream, and was not tried.
