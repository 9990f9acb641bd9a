# The confirmation's cost on a processor-bound server

## Problem

On tmpfs, 4 KiB requests at 8 x 32 ran at 0.83 (writes) and 0.55 (reads) of version 0.2.0's rate. The first guess for the writes was the
new storage engine, because the lineage's row lookup, the log's sector table and the block versions take 9% of a server's profile. That
guess was wrong. These are medians (ranges) of three alternating runs of 2 s through NBD, on new clusters and an idle machine:

| Program | Writes, kIOPS | Reads, kIOPS | 1 MiB reads, MiB/s |
|---|---|---|---|
| 0.2.0 | 153 (148-167) | 487 (420-494) | 2,150 (1,684-2,378) |
| Before this entry | 131 (130-143) | 282 (260-287) | 1,781 (1,635-1,946) |
| ... with `trust_lease_clock = true` | 153 (150-156) | 433 (432-469) | 1,967 (1,910-2,159) |
| ... with `glibc.malloc.tcache_count=500` instead | 129 (120-130) | 288 (282-312) | |

The [mirror's confirmation](reads-without-clocks.md) explains all of the loss of writes, and three quarters of that of reads. `malloc` and
`free` take 12% of the profile of reads, but a larger cache for them gained nothing. A server uses a whole core either way, because it polls.

A confirmation is probably slow because the mirror is also a busy primary, so that the request and its answer each wait for an iteration
of a loop that copies up to 256 KiB. A server has only two volumes with 32 requests each in this job, and has no other work meanwhile. These
waits were not traced.

## Options

Each was a switch in shared memory, so that one cluster alternated between them. A cell is the median (range) of three clusters on an idle
machine, each with two runs of 0.7 s. That machine was about 10% slower than the one above.

| Change | Writes, kIOPS | Reads, kIOPS | Decision |
|---|---|---|---|
| None | 119 (114-121) | 258 (248-269) | |
| A: inline tmpfs transfers follow the iteration's sends | 118 (118-120) | 264 (258-272) | **Kept**, as the base of B. By itself it is within the noise |
| A and B: sends of up to 2 KiB precede the larger ones | 120 (119-133) | 281 (273-283) | **Kept**. B was not timed without A on an idle machine |
| C: several confirmations of a volume in flight | 122 (121-123) | 257 (252-266) | No |
| A and C | 124 (121-126) | 270 (265-289) | No: 5% does not justify a change of the protocol |
| A and D: an answer is submitted as soon as its socket's input is handled | 121 (116-123) | 262 (254-266) | No |
| All four | 123 (119-123) | 256 (254-272) | No |

Before A, a read on tmpfs ran before its confirmation was even requested, so the two never overlapped as they do on a disk. At depth 1, A
changed writes from 5.3 (5.2-5.9) to 5.5 (5.1-5.6) kIOPS, and reads from 7.5 (7.4-8.1) to 7.7 (7.5-7.9).

**The gain of 9% did not show in the final series.** With A and B, writes and reads at 8 x 32 were 0.81 and 0.59 of 0.2.0's rate, against 0.86 and
0.58 without them on another machine. Writes at depth 1 were 0.89 against 0.88. The gain is therefore unproven. Neither change was timed on a disk.

C has a hazard: the mirror answers a new writer's confirmation only after a flush, so a later answer would pass it and be taken for it. On
a machine with a load average of 20 to 40, A seemed to gain up to 23% and C up to 9%. Neither repeated on the idle one.

| 1 MiB requests of one volume, MiB/s | Writes | Reads |
|---|---|---|
| None | 1,310 (1,274-1,353) | 1,791 (1,603-1,797) |
| C | 1,347 (1,195-1,348) | 1,665 (1,535-1,677) |
| Reno instead of BBR | 1,495 (1,354-1,638) | 1,766 (1,765-1,948) |
| A send buffer of 2 MiB on the NBD socket | | 1,891 (1,599-1,917) |

None was kept. The congestion control remains the host's setting.

## Not tried

- A connection and a thread only for confirmations would remove the mirror's queue. That thread would have to see every unpairing before it takes effect.
- Sending a write to the mirror together with its confirmation was [built later](overlapped-proofs.md).
