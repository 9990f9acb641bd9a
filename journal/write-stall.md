# Write stall

Figures are from `python3 -m bench.stall`. Up to "A shorter lease", the machine's load average was 80
to 280 from other work; from "The lease of a dead process" on, they are from idle 8-core machines. The last section has the alternating runs. The others are single runs unless stated, so
bytes are better evidence than seconds.

## The parts and their floors

With a 1 MiB volume (`tiny`) there is nothing to copy, and the failure's kind selects the part.

| Part | From | Measured | Floor with the present timeouts |
|---|---|---|---|
| Admission, cutover, redirect | Mirror killed | 0.05 and 0.07 s | About ten round trips and six flushes |
| Detection | Mirror paused, cut off | 0.55, 0.52 s | 0.5 s |
| Lease wait | Primary killed, paused, cut off | 0.77, 0.91, 1.00 s | What is left of the lease |
| Copy, 2 GiB | `copy-625`, tmpfs | 4.4 s | 3.4 s |

The three steps of the first row were not separated. Small volumes were at their floors already, so the work
went into large volumes and into the copy's neighbors.

## A standby's takeover (`large-standby`: 8 GiB, 5,000 IOPS, primary killed)

| Build | Write stall, s | Read stall, s | Copied, MB |
|---|---|---|---|
| Before | 1.71, 1.80 | 0.98, 1.04 | |
| With a rate for the delta | 0.95, 1.10 | 0.91, 1.05 | 367 |
| And only committed writes | 1.30, 0.98 | 0.93, 0.93 | 304 |
| And the write rate | 0.83, 0.87, 0.97 | 0.82, 0.81, 0.97 | 22, 1, 1 |
| v0.1.0 | 0.91, 0.94, 0.82 | 0.86, 0.89, 0.80 | 300, 191, 283 |

- **A rate for the delta.** A complete standby has as many stored bytes as its source, so placement
  saw 0 remaining bytes and granted 256 KiB/s. The chunk list alone is about 250 KB. The region model
  has no chunk list, and hid this. It was a regression: v0.1.0 gave every copy the unused budget,
  until "Run small copies side by side".
  The estimate is now at least 1/64 of the volume.
- **Only committed writes.** A chunk with an uncommitted write is stored without a version, and the
  mirror must send all of it again. I expected this to dominate. It did not, because the standby
  lagged enough for most writes to commit first. It does once the standby keeps up: in
  `StandbyKeepsTheVersionsOfChunksThatItFollows`, 16 writes of 4 KiB cost 4.2 MB without the wait,
  and less than one chunk with it.
- **The write rate.** The grant followed the backlog only, so it fell to the minimum whenever the
  standby caught up. Each lagging write costs a 256 KiB chunk at takeover. The price: a standby
  that keeps up merges fewer overwrites, and holds 1.5 to 3 times its volume's write rate of the
  background budget. The region model does not report write rates, so it does not show that price.

## Tenant writes behind a copy (`copy-625`, disk, two runs each)

A log batch is written after the direct writes that it describes. On a copy's target nearly every
batch had one, so a tenant's write waited for the copy's data and then for the log. The target now
**stages** each chunk in a reserved extent, eight at a time, and appends the record afterwards.
`CopyInbox` delays the copy's messages meanwhile, which to the protocol is a slower network.

| Build | Stall, s (floor 3.44) | Neighbors' p99, quiet, ms | During the copy, ms |
|---|---|---|---|
| Before | 4.9, 5.1 | 12, 15 | 15, 160 |
| Staging | 5.3, 5.5 | 13, 25 | 22, 24 |
| And a window of 16 MiB, not 4 | 4.8, 5.7 | 12, 20 | 20, 26 |

Neither change by itself is clear of the noise. Together, in three alternating runs with v0.1.0, they
took the p99 during a copy from 15, 60 and 32 ms to 11, 28 and 25 ms at 60, 250 and 625 MB/s. What is
left is probably the disk's own queue. A staging depth that follows the log's latency is untried.

## A shorter lease: measured, not adopted

With the lease, the heartbeat and the renewal batch all halved (500, 125 and 100 ms), on `tiny`:

| Failure | 1 s lease | 0.5 s lease |
|---|---|---|
| Primary killed, paused, cut off | 0.77, 0.91, 1.00 s | 0.38, 0.46, 0.42 s |
| Mirror paused, cut off | 0.55, 0.52 s | 0.27, 0.30 s |

Six servers ran that way for 12 minutes at a load average of 214 without a failover. When the
machine then ran out of memory, they changed epochs 133 times, against 19 with the 1 s lease.
Heartbeats and leadership checks double, and the controller of a large zone already skips every
second renewal to keep up. That buys 0.4 s of a stall which for real volumes is the copy.

Untried: a short lease only for a busy node whose replicas are all paired, where a lapse costs just
a confirmation from the mirror, with the failure timeout left at 1 s.

## The lease of a dead process

A killed primary's 64 MiB volume was copied in 0.15 s and then waited 0.6 s more for a lease that
nobody held. Ending the lease needs proof, not suspicion.

| Evidence | Verdict |
|---|---|
| A reset, or a refused connection | No proof: a firewall's reject rule causes both while the primary serves |
| A watchdog process that reports the exit | Proof, at the price of a second process and a TLS client for each server |
| A FIN, with the node dropping its lease before any close | Built first. Safe, but a node that only reconnected lost its primaries, which three controller tests showed |
| A FIN that only an exit sends (chosen) | The socket lingers normally, and a deliberate close sets `SO_LINGER` to 0 first |

Three details matter. `recv` also returns 0 after a reset whose error a `send` has consumed, so the
controller checks for `CLOSE_WAIT`. A proxy makes its own FINs, so both ends must see the same client
address. And only a session with a heartbeat counts, because a delayed Register can displace a newer
session whose lease is live. The simulator catches `release_lease_on_reset` at seed 17.

The gain by itself: 0.82-0.93 s to 0.15 s for writes, and to 0.04 s for reads. A kill falls back to the
lease if the socket has unread bytes, or if the controller's next message draws a reset first. Two
of about 25 kills took a lease's time, probably for that reason. A second,
idle connection [now avoids it](killed-server-resets-its-session.md), at twice the controller's connections. A failed disk ended the process
with a reset, so the node now announces its stop first; that gain was not timed.

A paused or cut-off primary stays at its floor, the rest of its lease.

## The stall of a drain (`bench.planned_changes`)

I took the 171-331 ms for overload, but an idle machine gave 318 ms against a control of 18. Timestamps
of each copy's states showed three queues between the seal and the new pair:

- The source sealed when little was left to *send*, with up to 11 MB unacknowledged.
- The target kept all copies in one order, so a FinishCopy waited for other volumes' chunks.
- Each copy had its own 4 MiB of read-ahead, and each of the cutover's six flushes waited behind them.

| Build | Disk, ms | tmpfs, ms |
|---|---|---|
| Before | 158, 182, 198 | 305, 332 |
| Seal after the backlog, order by volume, and a node-wide queue of 2 chunks for moves | 27, 40, 41 | 190, 244, 278 |
| And a window of 10 ms of the rate, not 50 | 53, 54, 56 | 22, 67, 80; earlier 83, 106, 120 |
| And 5 ms (chosen) | 37, 43, 51 | 50, 66, 84 |

The three changes of the second row were not measured apart. They did little on tmpfs, where the
target's thread is the limit and the backlog therefore sits in the socket, which only the window
bounds. The last step is within the noise. A drain takes about a quarter longer.

## Queue depth against the neighbors (`copy-625`, one run each)

| Reads, writes in progress | Stall, s | Neighbors' p99, quiet, ms | During the copy, ms |
|---|---|---|---|
| 16, 8 (chosen for degraded volumes) | 3.92 | 3.7 | 13.6 |
| 4, 4 | 4.56 | 3.4 | 10.8 |
| 3, 3 | 4.58 | 2.2 | 6.7 |
| 2, 2 (chosen for moves and standbys) | 5.39, 5.22 | 4.1, 2.2 | 5.9, 5.1 |

No depth meets both targets on one shared disk. 1.4 s more of a full stall is worse than 8 ms more of a
neighbor's p99, so a waiting writer gets the deep queue and nothing else does. A depth that follows the
disk's latency was not built: on these disks it would settle at the last row. These runs were paced for
an MTU of 1,500, which by itself limits payload to 93% of a grant.

## Sparse and crowded servers

A chunk with one written block cost the allocation, zeroing and scanning of 256 KiB, and a sixteenth of
the read-ahead. Reading only the written span took `sparse` from 5.4 and 6.9 s to 3.7 and 3.1 s, with
the disk as the limit. The node-wide queue took `crowded-paused` with 300 replicas of 1 MiB from 1.57 to
1.34 s; with 200 of 4 MiB it gained nothing (1.86, 2.07 s), since the disk is saturated either way.

Left: below 13 MB/s a copy's pieces are smaller than a chunk, so they pass through the target's log. And
placement takes a sparse volume for 256 KiB a chunk, so it ranks it too low.

## Weighed and left

- **Copying from 100 ms of silence,** and sealing only at 500 ms. It gains 0.4 s at most, and every
  scheduling delay would start copies.
- **Parallel streams for one copy.** On tmpfs, with 5,000 MB/s granted, a copy reached 440 and 550
  MB/s, and `dd` 970. The target's thread was saturated, by page allocation, memory copies and TCP
  with no single hot spot. A volume lives on one shard, so more streams would share that thread.

## Measuring on a busy machine

`nice` had no effect at first: each daemon has its own session, and so its own scheduler autogroup.
Without a raised autogroup the same copy took 9.2 s, not 4.4 s, and one paused mirror stalled 2.2 s.
Two 8 GiB cases at once, on tmpfs, helped to exhaust the machine's memory; those runs were lost.

## Every case against v0.1.0, at 0751183

Cells are the median and range of three alternating runs, by [this method](runs-stall.md).

### One full 64 MiB volume (`single`)

1,000 IOPS, 625 MB/s granted, copy floor 0.11 s. Targets: write stall 1.3 s, read stall 1.5 s. Both
are met.

| Failure | Write stall, s | v0.1.0 | Floor, s | Read stall, longest, s |
|---|---|---|---|---|
| Primary killed | 0.16 (0.14-0.20) | 0.78 (0.75-0.81) | 0.11: the copy | 0.05 |
| Primary paused | 0.94 (0.91-1.03) | 0.85 (0.83-0.99) | 0.76 to 1.01: the lease | 1.06 |
| Primary cut off | 0.98 (0.95-1.00) | 0.99 (0.91-0.99) | The same | 1.00 |
| Mirror killed | 0.15 (0.12-0.15) | 0.19 (0.19-0.22) | 0.11: the copy | 0.01 |
| Mirror paused | 0.62 (0.58-0.68) | 0.56 (0.54-0.58) | 0.46 to 0.61: detection and the copy | 0 |
| Mirror cut off | 0.63 (0.62-0.65) | 0.58 (0.49-0.64) | The same | 0 |

Both builds have the same timeouts for a silent server, and the phase of its last heartbeat decides
where in the range a run falls. With the default budget of `bulkhead dev up` (`default-budget`) a
killed primary costs 0.14 s (0.13-0.15, ten runs). A killed process that has unread input resets its
connection, and its lease then runs out as if it were silent. Two kills below took that long.

### Many volumes, sparse volumes, small budgets

Target: 1.5 s + 1.25 times the copy floor. The longest read stall was 1.06 s.

| Case | Write stall, s | v0.1.0 | Copy floor, s | Target, s |
|---|---|---|---|---|
| `crowded-killed`: 200 written replicas of 4 MiB, 10,000 IOPS | 1.37 (1.30-1.62) | 1.88 (1.78-1.90) | 0.57 | 2.2 |
| `crowded-paused` | 1.88 (1.82-1.95) | 2.23 (2.02-2.33) | 0.57 | 2.2 |
| `small-budget`: 20 such replicas, a budget of 52 MB/s of which rejoin holds 39 | 6.67 (6.50-7.00), floor 6.2 to 6.5 | 6.34 (6.32-6.37), floor 5.9 | | 9.3 |
| `sparse`: 64 GiB after 20 s of scattered writes | 4.0 (3.5-4.5) | 6.3 (5.7-6.9) | About 2 | |

In the crowded cases the shared disk is the limit: 840 MB take 1.4 s at the best copy rate seen on it.
The other volumes' write p99 meanwhile rises from under 15 ms to 190-610 ms (v0.1.0: 350-900 ms).

### The `full` size (`make scenario NAME=server-failure SIZE=full`)

20 servers at 125 MB/s, a budget of 500 MB/s, 200 full 64 MiB volumes of which a quarter are written,
two of 4 GiB, 5,000 IOPS. One run, on tmpfs on a busy 32-core machine. No promise was violated and all
targets were met. No failed server held a 4 GiB volume; with one, an earlier build stalled 69.7 s at a
floor of 68.7 s (`bench.stall --cases full`).

| Failure | Writers | Write stall, longest, s | Copy floor, s | Target, s | Read stall, longest, s |
|---|---|---|---|---|---|
| Killed | 5 | 1.12 | 1.07 | 2.84 | 0.94 |
| Paused | 8 | 2.58 | 2.15 | 4.18 | 0.84 |
| Cut off | 5 | 1.57 | 1.07 | 2.84 | 0.81 |
| Disk lost | 7 | 2.16 | 2.15 | 4.18 | 0 |

Unaffected volumes stalled 23 ms at most, and their write p99 was 1.38 times the quiet figure.

### A busy 8 GiB volume whose primary is killed (`large`, `large-standby`, tmpfs)

5,000 IOPS, 625 MB/s granted, copy floor 13.7 s. Target with a standby: under 2 s. It is met.

| Standby | Build | Write stall of each run, s | Read stall, s |
|---|---|---|---|
| Yes | Current | 0.04, 0.05, 0.94 | 0.04, 0.04, 0.93 |
| Yes | v0.1.0 | 0.80, 0.92, 1.12 | 0.76, 0.82, 0.99 |
| No | Current | 50 | 0.23 |

The run of 0.94 s took as long as a lease. These machines fault in new tmpfs pages at about 200 MB/s,
which limits the copy without a standby; on a 32-core machine an earlier build took 16.6 s.

### Copy rate and neighbors (`copy-*`)

The share is the copy floor over the whole stall, so it counts only payload, and includes admission
and cutover. The neighbors are volumes on the copy's source and target. Targets: a share of 90% up
to the hardware's limit, and a write p99 within 1.5 times the quiet figure.

| Granted | Build | Share | Neighbors' p99, quiet, ms | During the copy, ms | Ratio of the medians |
|---|---|---|---|---|---|
| 60 MB/s | Current | 98% (98-98) | 5.9 (5.4-7.7) | 4.6 (4.0-7.6) | 0.8 |
| | v0.1.0 | 98% (98-98) | 6.5 (6.4-6.9) | 6.5 (6.1-10.0) | 1.0 |
| 250 MB/s | Current | 98% (98-98) | 9.2 (6.8-13.1) | 21 (9.0-23) | **2.3** |
| | v0.1.0 | 97% (96-98) | 9.0 (4.0-11.3) | 26 (16-28) | 2.9 |
| 625 MB/s | Current | **82%** (78-84) | 6.5 (3.7-11.5) | 26 (25-26) | **3.9** |
| | v0.1.0 | 65% (64-67) | 5.1 (4.1-5.8) | 39 (38-40) | 7.6 |
| 250 MB/s, second machine | Current | 98% (98-98) | 5.5 (3.2-6.8) | 6.0 (5.9-11) | 1.1 |
| 625 MB/s, second machine | Current | **86%** (78-87) | 6.4 (5.1-8.5) | 17 (15-18) | **2.7** |
| | v0.1.0 | 70% (66-75) | 4.0 (3.5-6.0) | 21 (17-22) | 5.2 |

Both targets are missed at 625 MB/s, and the p99 at 250 MB/s on one machine. Two single runs at a
quieter time reached 94% and 98% of 625 MB/s.

A copy at 625 MB/s reads and writes 1,250 MB/s of the one disk, which is about its limit. `fio` alone
misses the p99 target on that disk too: beside 250 MB/s of reads and writes, a small synchronous
write's p99 goes from 1.0 to 1.8-2.1 ms, and to 8.4 ms at a copy's queue depth on the saturated disk.
A queue shallow enough for about 1.5 to 2.3 times would lengthen the stall by a third
(above). Set `bandwidth` and the server cap to suit the disk.

### Restart of a server

Targets: a server that holds 20 GiB starts in under 1 s, and writes stall for at most the restart time
plus 200 ms. Both are **met** in all 12 runs. The start lasts until the server has registered with the
controller.

```sh
PYTHONPATH=tests python3 -m bench.restart --gib 20 --repeat-count 3 --directories /dev/shm /tmp
```

| Data on | Signal | Stop, ms | Start, ms | Longest write stall, ms |
|---|---|---|---|---|
| Disk | SIGTERM | 21 (18-22) | 74 (73-154) | 96 (90-176) |
| Disk | SIGKILL | 7 (4-7) | 82 (79-86) | 108 (97-116) |
| tmpfs | SIGTERM | 20 (19-22) | 109 (62-202) | 143 (83-226) |
| tmpfs | SIGKILL | 5 (5-7) | 75 (69-108) | 103 (94-143) |

### Drain and maintenance

Target: no write stall over 100 ms in a drain or a handover of primaries. **Met** in all runs. There are
32 full volumes of 32 MiB on four servers, with the default budget. The control runs no operation, for
3 s. The builds alternate.

```sh
PYTHONPATH=tests python3 -m bench.planned_changes --directory /tmp
```

| Data on | Build | Longest write stall, ms: control | Maintenance | Drain | Drain time, s |
|---|---|---|---|---|---|
| Disk | Current | 11 (10-14) | 7 (7-11) | 32 (28-45) | 1.1 (1.1-1.3) |
| | v0.1.0 | 9 (6-17) | 19 (13-21) | 122 (78-138) | 0.8 (0.8-1.1) |
| tmpfs | Current | 8 (6-14) | 10 (8-49) | 72 (62-93) | 1.9 (1.8-2.1) |
| | v0.1.0 | 15 (13-18) | 17 (16-20) | 218 (210-238) | 1.6 (1.6-2.4) |

On tmpfs the targets' threads are saturated by page faults, at a fifth of the granted rate.
