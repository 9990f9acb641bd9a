# Storage layout

## Problem

A 4 KiB write at queue depth 1 must cost one durable disk write, and four stores on one disk should
sustain 84,000 uniform random block writes a second at 92% full. The disk does about 96,000 random
writes a second: roughly 8 us per request plus 2 us per block. Copies and sequential I/O must stay
near the disk's limit too, because copy time is write stall. Memory is limited to 256 MB per TB,
which is one byte per block.

## Options

- **Log and in-place checkpoint** (kept; docs/internals/disk-format.md). A small write goes to the log and
  later to its place. Whole chunks are copy-on-write. The estimate was 12.5 us per block, or 80,000.
- **Copy-on-write per block.** Each batch fills the holes of the emptiest 1 MiB zone, so data is
  written once and neighboring holes share a request. The prototype is
  `tools/storage_bench/copy_on_write_engine.cc` in commit 0e72ccd (`--copy-on-write`), removed in
  19753e6. It does the layout's I/O and verifies reads, but has no recovery, and it keeps its whole
  block map in memory (2 GB per TB), which flatters it.
- **Log-structured with cleaning** was not built. At this utilization a greedy cleaner reads and
  writes about three blocks per block, or 12 us: no better than in place.

## Measurements

`storage-bench`: four stores of 1 GiB on one virtio disk, 92% full, equal disk sizes, jobs of 2.5 s
in this order. Median (range) of three alternating runs. Other work kept the 32 cores at a load
average of 33 to 54, so differences below 20% are noise.

| Job | Log and in place | Copy-on-write |
|---|---|---|
| 4 KiB uniform write, first run, kIOPS | 64 (61-66) | 129 (128-138) |
| 4 KiB uniform write, third run, kIOPS | 66 (59-71) | 92 (84-97) |
| 4 KiB Zipf write, kIOPS | 88 (81-97) | 85 (82-91) |
| 8 KiB Zipf, 75% writes, kIOPS | 73 (71-74) | 43 (36-51) |
| 4 KiB uniform read, kIOPS | 121 (104-125) | 102 (93-114) |
| 1 MiB sequential read, MiB/s | 2,269 (1,717-2,303) | 449 (365-494) |
| 1 MiB sequential write, MiB/s | 1,702 (1,480-1,813) | 548 (472-550) |

Copy-on-write wins only uniform 4 KiB writes, and its lead shrinks as its free space fragments. It
loses the skewed mixed load, and once aged it reads a volume five times slower, which would lengthen
every re-mirror. So the log stays, and **misses the uniform target**: 66,000 here, and 72,000 to
77,000 at a load average of 10. Merging cannot close the gap, because a generation of 16 MiB touches
under 1% of a 2 GiB volume. Zipf (exponent 1) reaches 88,000 to 118,000 against a target of 140,000.

Other figures for the kept layout:

| | |
|---|---|
| tmpfs, 4 KiB uniform write, four stores | 324,000 to 562,000 a second, at 2.6 to 3.4 us user and 2.6 to 5.2 us system time |
| Disk, the same | 4 to 5 us user and 10 to 16 us system time, most of it the two disk writes |
| Restart with 20 GiB stored, just after random writes | 59 ms |
| 1 TiB with every chunk in use, simulated disk | 168 MiB of heap; 0.27 s of CPU to open, 0.1 s to delete |
| Idle, 80 replicas with 1 MiB of scattered blocks each | 0.46 MiB of heap; 102 MiB of the disk touched |

## Checkpoint pacing

Under sustained uniform writes the log ran into its end and waited for most of a checkpoint. The
last free segment now fills in step with the checkpoint. Throughput is the same in every row.

| | Write p99 at 4 x 128 in flight |
|---|---|
| No pacing | 52 ms |
| Log may run 1/8 of a segment ahead | 48 to 52 ms: it reaches the end with 1/8 of the checkpoint left |
| Log reaches 95% when the checkpoint ends (kept) | 17 to 18 ms |

A checkpoint keeps 2 writes in flight, and 32 once a second generation waits. Limits of 16, 32 and
128 all gave 68,000 to 75,000 writes a second. The depth now rises with the lag; see
io-performance.md.

## Stalls of one scheduler tick

io-performance.md repeats this on a quiet machine, and adopts the yield.

At queue depth 1 the median write takes 0.2 ms, but p99.9, and often p99, is 4 ms: one kernel tick.
Reads rarely show it. The likely cause is that the kernel finishes an O_DSYNC direct write on a
per-CPU worker, which waits for the tick while the loop's thread stays busy, as it does during a
checkpoint. At a load average near 20, p99.9 was 3.4 to 6.5 ms unchanged, 1.1 to 3.4 ms with
`sched_yield` in the busy poll, and 1.0 to 2.3 ms with a 20 ms scheduler slice (`sched_setattr`),
which lets the worker preempt the loop. At a load average of 50 neither a yield nor a 4 ms slice made
a measurable difference, and both can hurt on a saturated machine, so neither is in. Repeat this on
a quiet machine. `IOSQE_ASYNC` tripled the median.

## Not done

- Writing the log once at format time. On this ext4, which has no journal, O_DSYNC writes to
  unwritten extents ran at 813 and 3,079 a second against 1,739 and 3,187: too noisy to call. The
  cost ends after the log's first 48 MiB. It was added later; see io-performance.md.
- Checksums stored beside the data. They would save the cache, but cannot detect a lost write.

## Details and rare cases

- **Staged chunks.** A copy appends its chunks' records only after their data is written, so that no batch waits for them.
- **Formatting** writes the superblock, and with `preallocate` also fills the log with zeros.
- **The end of a generation.** A generation ends when its log area is full, when it has used a quarter of the spare extents that the overlay leaves, or
  3 s after its first record if no earlier generation still awaits its checkpoint.
- **Reservations.** A **thin** replica reserves a logged number of rows for its head instead of its size; the part that it has not used is its [credit](../docs/operating/space.md#credits).
  Every replica reserves at least 1 MiB or its size, on which the manifest's size relies.
  A standby's replica is **unreserved**: only its first MiB counts as provisioned, and its rows are ones that other
  replicas have not written yet. The server deletes such a replica when a mutation could find no free row.
  A replica that only holds a snapshot for future clones is unreserved too. Its rows are pinned, so it is never deleted for space.
  A deleted replica is gone, and its capacity free, at once. Its rows are freed in logged steps of up to
  2,048, or earlier when a new row needs one.

**The limits in detail.**

- A store holds one replica for each chunk of its capacity, up to 65,536. A manifest slot reserves
  the worst case for each: 1,024 uncommitted writes of up to 10 bytes, of which one bit marks a trim, and 7,000 bytes of metadata, or
  128 writes and 5,200 bytes for a replica of one chunk. A checkpoint writes the part in use. The page directories
  and the overlay's list of pages grow with the stored data, so it writes only their changed blocks, and a checksum for each block.
- A replica has room for 255 snapshots, of which users may have 250, and a chain of clones is at most 16 long. Deleted snapshots
  that have clones do not count. Either kind takes 512 bytes of the manifest space that replicas leave.
- A node stops reading connections that bring writes while 64 MiB are not yet durable. Writes that
  wait for a mirror or for an I/O limit keep up to 32 MiB of payloads on a node. It drops the other payloads, and their clients send them again when the wait
  has ended. Up to 4,096 writes of a volume are [suspended](../docs/internals/snapshot-protocol.md#space) for a mirror.

- A read takes one request for each contiguous part of a chunk, so snapshots and a full overlay make it more expensive. The store reads runs ahead for up to four sequential readers.
- A sparse file can grow to one and a half times the stored chunks, within its size.
- A read whose checksum page is not cached costs a second, parallel disk read. The cache covers 32 GiB.
