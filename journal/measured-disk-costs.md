# In place or in a run, by the disk's measured cost

## Problem

On an aged disk that is 67% full, a 4 KiB write cost each replica 3.4 written and 2.3 read blocks: the log, a run, and the merge's read
and rewrite of the chunk. A 16 KiB write cost 13.3 and 9. The thresholds between runs and writing in place were constants, chosen on a disk
whose small writes were slow. On one with fast small writes, 16 KiB in place was 1.3 to 1.5 times as fast. The goals were 1.5 times the rate
of 0.4.0 for 4 KiB and twice for 16 KiB. **Both are missed.**

## The disk

All timings are from otherwise idle virtual machines with one virtio disk. It has two states, probably because the host throttles dirty pages.

| fio, direct, random | Fast | Throttled, after writing a file of 26 GiB |
|---|---|---|
| 4 KiB writes a second | About 95,000 | 4,000 to 15,600 |
| 16 KiB writes a second | | 2,900 to 6,000 |
| 256 KiB writes, MiB/s | About 1,900 | 345 to 1,044 |
| 4 KiB reads a second; 256 KiB reads, MiB/s | The same | 115,000 to 128,000; 2,730 to 2,890 |

So a scattered write costs about 5 blocks of a large one in the first state, and 16 to 40 in the second. The same job in one process ran at 35,000 to 96,000
writes a second within a minute. **A gain below 1.5 times cannot be timed in the throttled state,** so counts decide most of what follows.

## Options

The prototypes were switches in the real engine: `storage-bench`, four stores of 2 GiB, single runs of 2.5 s, mostly throttled. Counts are for each write.

| 67% full | Blocks written + read | Requests written + read | kIOPS |
|---|---|---|---|
| 4 KiB in runs, as in 0.4.0 | 3.4 + 2.3 | 0.05 + 0.05 | 35 and 96 |
| ... with a queue of 96; contiguous buffers; those on huge pages; requests of 1 MiB too | The same | The same | 41; 52; 63; 62 |
| ... in place | 2.05 + 0 | 0.79 + 0 | 48, in a fast period |
| ... the log as the overlay | 2.4 + 1.9 | 0.04 + 0.65 | 78 and 96 |
| 16 KiB in runs | 13.6 + 9.1 | 0.21 + 0.20 | 12 |
| ... whose merges patch instead of rewriting | 12.2 + 6.5 | 0.71 + 0.16 | 10 |
| ... in place | 8.8 + 0.2 | 1.10 + 0 | 8, with a p99 of 516 ms |
| ... the log as the overlay | 9.6 + 8.0 | 0.13 + 2.0 | 25 and 27 |

| 92% full | Blocks written + read | Requests written + read | kIOPS |
|---|---|---|---|
| 4 KiB in runs | 3.0 + 1.0 | 0.83 + 0.02 | 47 and 49 |
| ... in place | 2.05 + 0 | 0.98 + 0 | 15.5 |
| ... the log as the overlay | 2.0 + 0.8 | 0.77 + 0.76 | 63 |
| Zipf in runs | 2.0 + 0.5 | 0.39 + 0.01 | 77 |
| ... in place | 2.1 + 0 | 0.90 + 0 | 16.5 |

- **The log as the overlay looks best, and the prototype flatters it.** It omitted the runs' writes and read each write back separately, but its log stayed in
  the same 48 MiB, which the host never has to write back. A real one moves through the spare space as runs do, and so dirties as many pages as today.
  In the fast state it trades a written block, 2 us, for 0.6 read requests, 4 to 5 us. It was not built. It may win on a drive whose reads are far cheaper than its writes.
- **Sorting costs one more write, and not sorting costs one request.** Only a full log avoids both, and that [loses](overlay.md) at 92% and for sequential reads.
- **Runs beat writing in place threefold at 92% when throttled, with nearly as many requests.** A merge's requests go to the same chunk one after another, and cost about 6 blocks
  each. The first cost model had one price for all requests, and would have chosen wrongly.
- Deeper queues and larger requests gained nothing that the noise would show.

Neither layout wins on both disks, so the store measures.

## Design

- **A probe, not a regression.** The latencies of ordinary operations at a constant queue depth are collinear with the wait behind other shards. The probe
  times two bursts, 64 blocks in place and 2 MiB in spare extents. It runs only beside deep queues, and adds 0.01 blocks to a write.
- **The estimate errs towards runs.** While stores wrote in place on the throttled disk, the median ratio of the two bursts was 7, as on the fast disk, because both waited
  behind the other stores' slow writes. In runs it was 20 to 50. A median would have locked in the bad choice. Slow small bursts therefore count fully, and large ones are clipped.
- **A block that was written recently goes to a run anyway.** A filter of hashed tags replaces the test for an entry in the overlay, which nearly half of uniform
  writes pass in a long cycle. The first version remembered one block of each write, so 22% of uniform 16 KiB writes passed for recent.
- **A burst is absorbed once, until the overlay is half full,** and again only after a quiet period. Otherwise merges would make room again and again, at the worst density.
- **A summary weighs a row's further blocks at an eighth,** as its size does. Before, writes in place and direct writes made the store merge other volumes' runs.

## Counts

One store of 1 or 2 GiB, in the steady state, with `--request-cost`. Cells are blocks written + read; requests.

| | 0.4.0's engine | Cost 5 | Cost 16 |
|---|---|---|---|
| 67%, 4 KiB uniform | 3.38 + 2.30; 0.09 | 3.11 + 1.99; 0.09 | 3.14 + 2.05; 0.08 |
| ... Zipf | 2.46 + 1.34; 0.06 | 2.19 + 1.08; 0.07 | 2.21 + 1.14; 0.06 |
| ... 16 KiB | 13.5 + 9.8; 0.39 | 8.6 + 1.0; 1.16 | 11.8 + 6.3; 0.39 |
| ... 64 KiB | 50.3 + 29.8; 1.5 | 33.0 + 0.9; 1.4 | 37.2 + 7.1; 1.6 |
| 92%, 4 KiB uniform | 2.90 + 0.98; 0.87 | 2.08 + 0.06; 1.00 | 3.20 + 1.33; 0.76 |
| ... Zipf | 1.97 + 0.52; 0.39 | 1.57 + 0.04; 0.41 | 1.88 + 0.50; 0.33 |
| 100%, 4 KiB uniform | 2.32 + 0.02; 1.02 | 2.08 + 0.04; 1.00 | 2.82 + 0.77; 0.97 |
| ... Zipf | 1.85 + 0; 0.63 | 1.61 + 0.11; 0.43 | 1.94 + 0.47; 0.41 |
| ... 16 KiB | 9.0 + 0; 1.50 | 8.8 + 0.7; 1.02 | 8.8 + 0.8; 1.03 |

The gains for 4 KiB at 67% and for 100% are those of the [overlay's share](overlay-on-a-full-disk.md). The others are the cost model's and the filter's.

## Timings

`storage-bench --volume-mib 1024 --seconds 2`, four stores, three alternating runs against 0.4.0. The disk stayed fast. The first series had
an earlier estimate, and split the requests of every checkpoint that was not behind.

| First series, kIOPS | 0.4.0 | Then |
|---|---|---|
| 67%, 4 KiB uniform, before the larger overlay's steady state | 77 (75-88) | 98 (85-103) |
| ... Zipf | 120 (107-131) | **92** (90-111) |
| ... 16 KiB | 21.8 (19.6-25.6) | 24.8 (20.2-25.3) |
| ... 1 MiB, MiB/s; p99, ms | 1,762 (1,673-1,899); 49 | 1,644 (1,423-1,741); **91** |
| 92%, uniform; Zipf | 57 (54-81); 100 (100-111) | 60 (47-93); 109 (102-112) |
| 100%, uniform; Zipf | 63 (62-69); 104 (97-107) | 65 (64-66); 115 (111-116) |
| ... 1 MiB, MiB/s | 2,536 (2,428-2,687) | **2,310** (2,240-2,355) |

That estimate, the larger of two means over a median, stayed above 10 and kept 16 KiB in runs. Afterwards it was lowered by about a third, only checkpoints beside
shallow queues were split, and direct writes began to count as lag.

The second series, with jobs of 1.7 s on another machine, has the final code. A job that ran two or three times gives its last figure.

| Second series, kIOPS | 0.4.0 | Now | Ratio |
|---|---|---|---|
| 67%, 4 KiB uniform | 106 (102-112) | 135 (99-148) | 1.27 |
| ... Zipf | 151 (113-183) | 183 (146-186) | 1.22 |
| ... 16 KiB | 28.6 (24.8-32.3) | 37.6 (**13.9**-50.5) | 1.31 |
| ... 1 MiB, MiB/s | 2,242 (1,434-2,560) | 2,036 (1,796-2,326) | 0.91 |
| 92%, uniform | 84 (63-90) | 91 (69-96) | 1.09 |
| ... Zipf | 154 (152-158) | 147 (136-148) | **0.95** |
| 100%, uniform | 78 (73-101) | 84 (77-86) | 1.07 |
| ... p99, ms, in the first job; in the second | 12.6; 14.7 | **22.9**; **18.4** | |
| ... Zipf | 153 (138-154) | 160 (128-168) | 1.05 |
| ... 1 MiB, MiB/s | 2,970 (2,894-3,548) | 2,759 (2,447-3,140) | 0.93 |

- **No gain has disjoint ranges.** The counts explain about 5% for uniform 4 KiB writes at 67%, so the rest of that ratio is probably noise.
- The estimate still lies near the threshold when four stores share the disk. The 16 KiB job wrote 9.9 to 11.8 blocks, against 13.2 before and 8.2 in place, so only some stores
  had switched. Its rate followed that count, except in the worst run, whose p99 of 124 ms suggests throttling.
- A full store uses runs during the 2 s before its first estimate, which is wrong for this disk and lengthens its tail. The guess that absorbing bursts caused this was wrong.
- 1 MiB writes were 7 to 9% slower in all four comparisons. They follow small writes, whose overlay holds half of the spare extents until it is merged.
- Neither series went through NBD, and neither shows the throttled state with the final code.

## Yielding to single writes

A tenant's write waits behind the checkpoint's request in flight. Requests of 64 KiB instead of 256 lower the p99 on a simulated disk that serves one request at a time
(from 473 us to between 235 and 294, at a median of 140). In the first series, the p99 at depth 1 beside merges was 546 and 526 us in the two quiet runs, against 618 and 878, and 420 to 540 without
an overlay. The second series showed no gain: 380 us (331-452) against 338 (325-5,487), and about 310 without an overlay. The median was 7 to 27% higher
in the two series, but in the second it was also 16% higher without an overlay. So 0.4.0 was usually within twice its quiet p99 already: the 43 ms that prompted this came from standbys. An idle store's drain takes about twice as long in small
requests, so its pauses were halved.

The kernel's idle I/O priority was not tried: NVMe drives have no scheduler by default, and a checkpoint that starves blocks the log.

## Details and rare cases

- **The rule.** A block in a run is written three times, and one in place twice but with a request of its own. The store decides by the disk's
  **request cost**: the time of a scattered write request, in blocks of a large one. It measures that twice a second under deep queues. The cost lies between 0 and 32, starts at 16, and is 0 on tmpfs.
  Consecutive blocks go to the run if that is cheaper even with the later merge. With a large overlay, this holds for up to 2 blocks at a cost of 5, and up to 7 at a cost of 16.
  Blocks also go there in a burst, and if they were written recently and so will probably be overwritten before a merge.
