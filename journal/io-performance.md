# Speed of the healthy I/O path

## Problem

On a quiet machine, a 4 KiB write at depth 1 took 650 us through NBD, against 154 us for a local
durable write, and a read took 290 us against 78 us. Wakeups explained most of it. Figures are from
fio through NBD on four servers, one setting changed at a time, in single runs of 2.5 s unless a
range is given. docs/results-io.md has the repeated comparison.

## Polling

| Depth 1, disk | Write mean, p99, p99.9 (us) | Read mean (us) |
|---|---|---|
| Poll 50 us above 8,000 waits a second (before) | 648, 1,270, 2,277 | 288 |
| No polling | 695, 1,221, 2,212 | 290 |
| Before, with a scheduler slice of 20 ms | 664, 1,237, 2,023 | |
| Poll 400 us above 1,000 waits a second | 414, 913, 2,376 | 210 |
| ... with `sched_yield` (**kept**, above 2,000 waits) | 410, 733, 1,004 | 198 |
| ... with a slice of 20 ms instead | 391, 807, 1,827 | |
| ... but not while a durable write is in flight | 529, 1,221, 2,089 | |
| ... with `IOSQE_ASYNC` durable writes | 463, 1,028, 2,245 | |
| ... with blocking durable writes | 515, 1,237, 3,588 | |

The p99 of 4 ms seen on a busy machine did not appear on a quiet one. The cost is CPU: each thread
on the path uses a whole core instead of a third. At 8 x 32, long polling doubled server CPU (46 to
90 us a write) and gained nothing, so a loop does not poll with more than 8 disk operations in
flight. That leaves 47 to 52 us for uniform writes, and about 60 against 44 for Zipf.

## Throughput

| Change | 4 KiB write, tmpfs, kIOPS | 1 MiB write, tmpfs / disk, MiB/s | Decision |
|---|---|---|---|
| None | 154-157 | 1,274 / 1,067 | |
| Link-time optimization | 161-164 | 1,281 | 4% does not pay for the link time |
| tcmalloc | 164-178 | 1,305 | No: idle memory relies on glibc's `malloc_trim` |
| Huge pages for the whole heap | 157-167 | 1,495 / 1,423 | **Kept** for buffers of 1 MiB and multiples of 2 MiB |
| Large sends on a kernel thread | | 1,666-1,712 / 793 | No: it loses on a disk |
| ... and large receives | | 791 | No |

Handing tmpfs writes to kernel threads left throughput unchanged and raised CPU from 24 to 33 us.
Checkpoint depths up to 128 gave 34,000 to 39,000 writes a second on the disk, against 36,000 to
38,000. The profile of small writes is flat: the largest entries are the kernel's copy (10%),
wakeups (6%), our copy (5%) and CRC32C (4%).

Not built: skipping the blocks that a later durable generation overwrites. The estimate for Zipf is
9%, far from the target, and the checkpoint would depend on later log batches.

## Bounds

**Pending writes.** A node pauses connections that bring writes while 64 MiB are not durable. A
paused connection cannot answer pings, and overload would look like a failure and start recovery,
so it sends pongs unasked. Writes that wait for a mirror are not counted: pausing for them would
spread one volume's stall to all on the connection. Bounding those too needs credits in the protocol.

**Snapshot slots.** Refusing writes when a slot is nearly full would let degraded volumes block
healthy ones, and a mirror cannot refuse at all. The slots instead hold the worst case. That costs
19% of a capacity below 16 GiB, and 3 GiB above.
