# The overlay of sorted runs

## Problem

With 12 GiB of volumes, uniform 4 KiB writes ran at half of Ceph's rate with a p99 of 342 ms. Each
write cost its checkpoint a request for the block and, once a generation touches most metadata pages,
up to two more. `storage-bench` counted 1.2 requests and 2.4 blocks for each write at 6 GiB.

A prototype without network, checksums or recovery compared five layouts. In place with batched
metadata gave 13,200 writes a second, a full log 65,900 at 67% full but 10,500 at 92%, and sorted runs
37,200 and 18,200. Aged Ceph gave 12,200. So this is sorted runs (docs/internals/disk-format.md).

## Roofline

The disk writes about 1.9 GiB/s in large requests, or 490,000 blocks a second. Two replicas that each
write 3.35 blocks and read 2.2 allow 73,000 writes a second if reads are free, and about 44,000 if
they cost as much as writes; the host caches some. In place, the limit is the disk's random writes,
which ranged from 10,000 to 96,000 a second between machines, for two replicas.

## Decisions

- **One mechanism for metadata and data.** A summary entry says "in place" or "in the run", so batched
  metadata is the overlay without runs (now `storage-bench --request-cost 0`).
- **No new area, and no reserved share.** Summaries and runs borrow free extents, so a disk of format 2
  needs no migration, at any fullness. Merging allocates nothing, and is the fallback for every limit.
- **A dense chunk is rewritten in its own extent,** not in a new one as in the prototype. A torn write
  leaves each sector old or new, and the unchanged sectors are equal in both, provided that they were
  read correctly, which the merge verifies. A device that garbles sectors during a power loss would
  damage neighbors of the merged blocks; their checksums would show it.
- **No checkpoint without a generation.** Commits that only merge would have to describe rows whose
  extents the next generation has already released. Instead, a generation fills a bounded number of
  rows, each checkpoint leaves that many extents, and an idle store ends empty generations.
- **The table page is the unit of merging.** One generation number for each page tells recovery which
  entries are obsolete. One for each checksum page would not fit the manifest of format 2.
- **The whole index is in memory, with checksums,** and is bounded by 4.2 million summary entries rather
  than paged. Beyond about 250 GiB for each shard the overlay is under 1/32 of the data: it then absorbs
  bursts and batches metadata, but sustained uniform writes cost a request each.
- **Snapshots.** Rows are unchanged, and entries belong to a row, not to an address. A shared row is
  never written again, so its entries merge into its own extent whenever the cursor comes.

## Counts

For each write and store: `storage-bench --stores 1 --volume-mib 6144`, as blocks written + read, and
requests written + read.

| | Before | Summaries only | With runs, 67% full | With runs, 92% |
|---|---|---|---|---|
| 4 KiB uniform, blocks | 2.41 + 0 | 2.03 + 0 | 3.36 + 2.23 | 3.01 + 1.02 |
| ... requests | 1.16 | 0.98 | 0.05 + 0.08 | 0.86 + 0.03 |
| 4 KiB Zipf, blocks | 1.97 + 0 | 1.66 + 0 | 2.48 + 1.41 | 2.02 + 0.58 |
| ... requests | 0.77 | 0.62 | 0.03 + 0.05 | 0.35 + 0.03 |
| 16 KiB uniform, blocks | 8.97 + 0 | 8.08 + 0 | 13.2 + 8.9, at 2 GiB | 8.17 + 0.15 |
| ... requests | 1.65 | 1.03 | 0.17 + 0.20 | 1.09 + 0.01 |
| Restart just afterwards, busy machine | 21 to 50 ms | 130 to 325 ms | 543 to 925 ms | 164 ms |

The target of 3.2 written blocks is missed by 5%; that of 0.4 requests is met.

## Timings

Through NBD, four servers 67% full on one disk of an otherwise idle machine, eight volumes of 1.5 GiB,
8 x 32 in flight, jobs of 4 s in this order. Median (range) of three alternating runs. The overlay was
first aged for 70 s, which overwrote about 80% of the blocks; the old engine needs no aging.

| | Before, kIOPS | p99, ms | Overlay, kIOPS | p99, ms |
|---|---|---|---|---|
| Aging | | | 35.3 (34.0-36.9) | |
| 4 KiB uniform writes | 7.3 (4.6-7.7) | 566 (558-692) | 52.4 (50.6-52.9) | 10 (9-20) |
| 4 KiB Zipf writes | 6.1 (5.8-11.7) | 329 (173-392) | 60.2 (26.6-65.4) | 11 (10-28) |
| 16 KiB uniform writes, **in place** | 5.2 (4.4-5.6) | 251 (202-459) | **1.7** (1.5-1.9) | 608 (514-768) |
| Mix of 4 to 64 KiB, **16 KiB and more in place** | 7.0 (6.3-7.2) | 160 (148-219) | **2.1** (1.2-2.4) | 608 (249-960) |
| 4 KiB reads | 119 (113-123) | 5.0 | 105 (80-120) | 9.0 (3.9-9.4) |
| 1 MiB reads, MiB/s | 1,534 (one run) | | 709 and 734 | |

One run had time for the last two jobs: 0.8 ms for a write at depth 1, and 313 MiB/s for 1 MiB writes.
Both use one volume, and the two idle servers were draining their overlays to the same disk.

### A second series, with 16 KiB writes in runs while checkpoints fall behind

Commit cd7484b against 48ff492 on another idle machine, with the same set. Both were aged for 60 s.
[The method](runs-io.md#an-aged-set-of-12-gib) has the command and the conditions.

| Job | v0.1.0 | p99, ms | Overlay | p99, ms |
|---|---|---|---|---|
| 4 KiB writes during aging, kIOPS | 6.6 (5.6-7.5) | | 35.9 (20.1-36.7) | |
| 4 KiB uniform writes, kIOPS | 9.4 (7.6-9.7) | 127 (123-255) | 22.7 (12.8-42.2) | 31 (26-54) |
| 4 KiB Zipf writes, kIOPS | 10.8 (10.3-12.3) | 133 (102-137) | 20.0 (16.5-29.0) | 49 (28-58) |
| 16 KiB uniform writes, kIOPS | 4.9 (4.4-5.6) | 219 (209-275) | **1.6** (1.3-9.2) | 514 (396-1,250) |
| Writes of a mix of 4 to 64 KiB, kIOPS | 6.1 (5.1-7.7) | 165 (107-198) | **3.1** (1.7-10.5) | 442 (78-717) |
| 4 KiB write, depth 1, mean us | 592 (544-606) | 5.7 (5.0-6.2) | 489 (432-2,025) | 1.0 (0.8-7.5) |
| 4 KiB read, depth 1, mean us | 206 (182-285) | 0.5 (0.4-1.1) | **476** (409-4,604) | 5.2 (4.5-13.7) |

**The change did not remove the regression.** The 16 KiB job ran at 1,256, 1,563 and 9,244 writes a second,
with 0.77, 0.96 and 0.55 requests for each write and replica, against 0.17 + 0.20 in the counts above. So
many of these writes probably still went in place. The planner switches to runs only after a checkpoint
begins late, and the two slow jobs logged just 40 to 50 MiB on each server, about one log. Longer jobs
were not timed, nor was using runs for these writes whenever the overlay is large.

The first series' 52,400 uniform writes a second did not recur, but its
rate during aging did. The depth-1 jobs shared the disk with the merges of idle stores, which wrote
34 to 235 blocks for each read. The second run with the overlay waited 185 s for the host's processors.

### A third series: no saturation state, and a paced drain

- **A large overlay always takes writes of up to 124 KiB.** The earlier rule needed a late checkpoint to begin, and
  ended 32 checkpoints later, so its own success switched it off.
- **An idle store pauses 15 times as long as its last draining checkpoint took.** It cannot see the other shards'
  load on the disk, and its pause of 20 ms had left it merging most of the time. Draining takes that much longer.

Through NBD, 16 KiB writes then ran at 6,300 (5,800-6,700) a second with 0.47 requests each, and the mix at 6,700
(6,700-7,100). A read at depth 1 took 220 us (215-228), beside 2 to 3.5 merged blocks instead of 34 to 235. The two
changes were timed together, but the second acts only on idle stores. Commit 48ff492 ran alternately, and its figures were
lost: after the jobs, the benchmark checked its API against today's schema, and the error displaced the output. So the
comparison is across machines. The targets of twice Ceph are still missed.

## What failed, and wrong guesses

- **16 KiB writes in place** were the cheapest by the prototype's cost model, and lost two thirds of
  their rate above, with fewer requests than before. A small write took about 300 us after a minute of
  large ones, against 55 us. The cause is unknown, and probably in the host. Such writes then went to runs
  while checkpoints fell behind. That change has the counts above, but **did not restore the rate**.
  It has a price: on a busy machine whose random writes were fast, two stores of 1.5 GiB with full
  overlays did 12,000 to 19,000 such writes a second in runs, against 18,000 to 28,000 in place. Runs were
  kept because their rate depends on bandwidth, which varied far less between the disks. Choosing by
  measured request times would be better.
- Valuing every request more highly while behind raised a small overlay's cost from under 4 to 4.5
  written blocks, so it applies only to chunks of which a quarter has changed.
- **Runs on tmpfs** lost: 125,000 writes a second against 161,000, and 169,000 against 267,000 for
  Zipf, because the processor copies every byte. A disk in memory gets summaries only. Then three
  alternating runs on a busy machine gave 83,000 to 137,000 against 118,000 to 144,000, and 118,000 to
  191,000 against 128,000 to 173,000, which shows no difference. This special case means that tmpfs no
  longer stands for a fast NVMe drive, on which runs are unmeasured.
- The entries of direct writes first counted towards the merge quota for space, so sequential writes
  drained the overlay at a p99 of 18 ms. Space and entries now have separate quotas.
- "Few blocks" was first the whole test for a light generation, which took a busy store that rewrites
  a few blocks for an idle one.
- The simulator's `scattered_rot` hashed a summary like a tenant's block, and so corrupted both of its
  identical copies. The fault now skips metadata. The copies were also adjacent, and no longer are.

## Deleting a large replica

Freeing the rows of 4 TiB took one turn of 760 to 850 ms. They are now freed by logged records, in an
order that replay repeats, because later direct writes may reuse their extents. In one run with 1 TiB of
rows on a cluster, no server's turn exceeded 33 ms, during the fill or in the 8 s after the delete.

## A store of terabytes

| Step | Before | After |
|---|---|---|
| Write only the changed blocks of the manifest's arrays | A turn of 25 ms at 2 TiB | Not timed by itself |
| Plan a checkpoint in steps of 1,024 rows: p99.9 of a turn at 512 GiB, busy machine | 13.5 ms | 5.6 ms |
| Replay all summaries in step, and append sorted rows: restart at 2 TiB | 19.5 s, busy machine, scattered fill | 2.7 and 2.0 s, idle machines, sequential fill |
| Merge only for blocks that a run would take: 16 KiB writes at 92% full | 2,100 a second at 2.49 requests | 5,750 at 1.09, on another machine |

The first version of the last step counted a summary's whole extents, and raised a small store's cost above four written blocks.

## Large requests on tmpfs

The guess was that the primary's thread limits them, and that kernel threads could take its socket calls. Runs of 2 s on a slow machine refuted it:

| Change | 1 MiB reads, MiB/s | Writes |
|---|---|---|
| None | 913, 962, 1,027 | 675, 731, 696 |
| Sends of 256 KiB or more on a kernel thread | 938, 973 | 657, 741 |
| ... and receives | 1,000, 997 | 465, 539 |
| A send buffer of 2 MiB on the NBD socket | 939, 918 | 720, 763 |
| ... and Reno instead of BBR | 1,214 | 901 |

None was kept. The congestion control is the host's setting.

## Not done

- Durable changes by block ([shared extents](shared-extents.md) keeps them in memory).
- A paged index, which shards of a TiB need for the full gain.

## Details and rare cases

- Step 3 skips a block that a later generation overwrites in a batch before the last durable one: recovery redoes that write anyway. When
  checkpoints fall behind, their queue deepens, and the last free log area fills only as fast as they advance. Beside tenants that wait for
  single writes, a checkpoint that is not behind makes one request of up to 64 KiB at a time.
- A chunk with about 14 scattered changes or more is read, verified and written back in one request, unless the disk's requests are cheap.
- Half of the spare extents are the overlay's share, which it has even if members and standbys use every row. While it holds them, direct
  writes have the other half. The target is that share plus the unprovisioned space, or plus a quarter of the unwritten space if that is
  more. It is at most half of the stored data (64 MiB for a store with little), 3.7 million blocks, and summaries of 3.7 million rows. The
  overlay only borrows the space of rows: each checkpoint leaves enough free extents for the new rows of the next generation, which ends
  early if it fills more than 1/64 of the store's rows.
- Under deep queues it measures that twice a second, by timing 64 of a generation's blocks in place and 2 MiB in spare extents.
- A merge tries to read a block of a run five times in 0.6 s. If that fails, the block is bad.
- Reading a range with a full overlay takes a request for each chunk and up to one for each block in a run. A sequential reader of 512 KiB
  or more needs a fifth of those or fewer, because the store reads its runs ahead: by twice its outstanding bytes, up to 16 MiB, for up to
  four readers.

- **When a store merges.** An idle store merges until the overlay is empty, and one that receives up to about 430 blocks a second writes in place. A busier one merges nothing until the overlay reaches 85% of its **target**,
  and then up to three blocks for each new one.
  The target is half of the spare extents, which the overlay has even on a full disk, plus the unprovisioned space or a quarter of the unwritten space, whichever is more. It is at
  most half of the stored data (64 MiB for a store with little), and 3.7 million blocks or rows. The overlay only borrows the space of rows: each checkpoint leaves enough free extents for the next generation.
