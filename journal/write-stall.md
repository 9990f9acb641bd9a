# Write stall

Figures are from `python3 -m bench.stall` on a machine whose load average was 80 to 280 from other
work. docs/results-stall.md has the alternating runs. Those here are single runs unless stated, so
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

## Weighed and left

- **Ending the lease when the connection is reset.** A reset does not prove that the process is
  dead, and a live primary would serve stale reads.
- **Copying from 100 ms of silence,** and sealing only at 500 ms. It gains 0.4 s at most, and every
  scheduling delay would start copies.
- **Parallel streams for one copy.** On tmpfs, with 5,000 MB/s granted, a copy reached 440 and 550
  MB/s, and `dd` 970. The target's thread was saturated, by page allocation, memory copies and TCP
  with no single hot spot. A volume lives on one shard, so more streams would share that thread.

## Measuring on a busy machine

`nice` had no effect at first: each daemon has its own session, and so its own scheduler autogroup.
Without a raised autogroup the same copy took 9.2 s, not 4.4 s, and one paused mirror stalled 2.2 s.
Two 8 GiB cases at once, on tmpfs, helped to exhaust the machine's memory; those runs were lost.
