# Speed of the healthy I/O path

## Problem

On a quiet machine, a 4 KiB write at depth 1 took 650 us through NBD, against 154 us for a local
durable write, and a read took 290 us against 78 us. Wakeups explained most of it. Figures are from
fio through NBD on four servers, one setting changed at a time, in single runs of 2.5 s unless a
range is given. journal/runs-io.md has the repeated comparison.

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

## Second round

These figures are from a machine that ran nothing else. Each setting was a switch in shared memory,
so that one cluster alternated between the variants every 1 to 1.5 s. Cells are the median (range)
of three or four runs. Two machines of the same type differed by about 10%, so compare within a row.

| Change, by itself | Before | After | Decision |
|---|---|---|---|
| Logged blocks in an arena: server memory, MiB | 112-114 | 72-74 | **Kept** |
| ... uniform writes on the disk; on tmpfs, kIOPS | 39 (38-40); 156 (90-160) | 42 (39-43); 167 (152-174) | |
| Skip blocks that the next sealed generation overwrites: Zipf, kIOPS | 54 (51-55) | 59 (54-59) | Replaced by the next row |
| Skip blocks that any later durable batch overwrites | 54 (52-61) | 63 (60-63) | **Kept** |
| ... disk requests for each Zipf write | 1.48 | 1.34, then 1.24 | |
| Checkpoint depth 16 instead of 32: Zipf, kIOPS; p99, ms | 63; 12.9 | 61; 10.2 | **Kept** |
| Depth 8: uniform; Zipf, kIOPS | 42; 59 | 38; 51 | No |
| Depth 64 | 46; 63 | 46; 60 | No |
| Poll for 1 ms instead of 400 us: depth-1 write, mean; p99, us | 392 (375-436); 803 | 386 (364-405); 729 | **Kept** |
| ... without `sched_yield` | 386; 729 | 426; 1,376 | No |
| Send to the mirror before submitting the log write, us | 459 (404-466) | 466 (440-542) | No: the kernel's plug already does |
| Client write window of 16 MiB; unsent limit of 16 MB; polling at any disk depth: 1 MiB on tmpfs, MiB/s | 1,231 | 1,275; 1,188; 1,226 | No |
| Receives of 256 KiB with TLS, 1 MiB writes, MiB/s | 500 (469-530) | 480 (452-580) | No |
| A 2 MiB send buffer on the NBD socket, 1 MiB reads, MiB/s | 1,568-1,867 | 1,615-2,003 | No: within noise |

**Memory.** The guess was pooled network buffers. The cause was `aligned_alloc`: a 4 KiB block with
4 KiB alignment and a 16-byte header takes 8 KiB, so 48 MiB of logged blocks took 96. The checksum
cache had the same fault, and its pages are now unaligned.

**Zipf.** The first round estimated 9% for skipping overwritten blocks and did not build it; it gave
15%. A disk request costs about 7 us and a block 2 us, which explains both the uniform and the Zipf
rate within 8%, so the disk is saturated. Half of the logged blocks still go in place. A log of
256 MiB whose blocks are read back instead of kept in memory would lower that to 41%, and the reading
would cost as much as it saves (calculated, not built).

**Depth 1.** Two concurrent O_DSYNC writers on bare files take 258 us each, against 149 us alone,
because the block layer runs one flush at a time. A trace of the rest shows no avoidable step: each
disk submission spends 25 us notifying the hypervisor, and no write is passed to a kernel thread. The
log is now written once at format time, which removes the slower first 48 MiB that the first round
found.

**Large stores.** With more than 4,096 table pages (128 GiB), nearly every write of a generation
changes another page. Sealing copied them all, 15 MiB, and the start of a checkpoint scanned them
twice. Pages are now shared until they change, and a mask names the changed rows. This was found by
reading the code, and its gain was not measured.

## Third round

The method is the second round's, with three to nine runs for each cell. Runs of one setting spread by
about 5%.

| Change, by itself | Before | After | Decision |
|---|---|---|---|
| Poll for 50 us instead of 1 ms while a client has over 8 requests in flight: agent cores on tmpfs; on the disk | 7.7; 2.1 | 3.4; 0.8 | **Kept** |
| ... writes on tmpfs; on the disk, kIOPS | 154; 41 | 147; 38 | The ranges overlap |
| Checkpoint depth rises from 2 to 32 with the lag, instead of a step to 16: uniform; Zipf, kIOPS | 39.7; 62.7 | 43.3; 60.2 | **Kept** for the tail. Another machine showed no change in either rate |
| ... p99 of uniform; Zipf; tmpfs writes, ms | 12.3; 10.0; 3.8 | 10.4; 9.1; 3.1 | |
| A step to 32 instead: Zipf, kIOPS; p99, ms; server CPU, us | 60.2; 9.1; 41 | 65.3; 13.3; 51 | No: 8% for a longer tail |
| Keep depth 2 until the lag is 0.8 generations, to skip more blocks: uniform; Zipf | 37.7; 54.2 | 34.9; 52.7 | No |
| Receive buffers of 128; 256 KiB: writes on tmpfs, kIOPS | 156 | 159; 162 | No: within noise, for 2 to 6 MiB |
| Poll for 50 us behind a deep disk queue: reads, kIOPS, on two machines | 129; 115 | 139; 118 | No: the longer series shows 2% |
| 256 KiB operations on tmpfs on a kernel thread: 1 MiB writes, MiB/s | 1,354 | 1,332 | No |
| TLS backlog of 64 KiB; of 1 MiB: 1 MiB writes, MiB/s | 381 | 348; 378 | No |
| CUBIC instead of BBR: 1 MiB writes; reads; encrypted writes, MiB/s | 1,626; 1,638; 431 | 1,688; 1,849; 588 | Documented. It is the host's setting |
| Send a backlog of 1 MiB on a kernel thread: writes on tmpfs; disk; encrypted, MiB/s | 1,269; 1,261; 466 | 1,509; 1,344; 540 | No, see below |
| ... 1 MiB reads on the disk; encrypted | 1,702; 797 | 1,429; 703 | |

**Sends on a kernel thread** were then limited to outgoing connections, which spares reads, and went
through the whole benchmark. Against a series without them on another machine, 1 MiB writes gained 7%
on tmpfs, but lost 11% encrypted and 21% through the library on the disk. A gain that does not repeat
is not worth a second thread on the path. The results page has that build's figures for
all but the 1 MiB and 32 MiB write jobs, which were run again without it.

**BBR** showed in the profile as `tcp_pace_kick`. Without the `fq` queueing discipline it arms a timer
for each paced burst, which is expensive in a virtual machine.

**A larger working set** of 32 GiB cut uniform writes to between 3,500 and 21,000 a second. The first
guess was the checkpoint's metadata pages, but requests for each write rose only from 2.2 to 2.7, and
fio on the bare files fell from 118,000 to 21,000 as well. On a store of terabytes the pages would
matter: every write then changes its own table and checksum page, and only a format that logs those
changes for longer would merge them.

## Hot neighbors

A volume at depth 1 shares two servers and their disk with one hot volume. Its p99 alone was 1.0 to
1.6 ms. The hot volume's requests filled three first-in, first-out queues: the log, the disk and the
link to the mirror. Reordering inside them is ruled out, because the log's order is what a crash
preserves. So the queue has to form earlier, in the hot volume's session.

| Beside 4 KiB writes at depth 128 (two runs) | Write mean, p99, ms | Hot volume, kIOPS |
|---|---|---|
| No limit | 3.7, 7.6 | 32 |
| Window of 16 | 1.0, 2.6 | 24 |
| ... and checkpoint depth 8; 4 | 1.1, 2.7; 1.1, 3.1 | 21; 21 |
| Window of 8 (**kept**; measured with checkpoint depth 4) | 0.8, 1.8 | 16 |

Beside 1 MiB writes the p99 fell from 19.9 to 4.5 ms, and the hot volume from 1,058 to 677 MiB/s.
The window still admitted a whole 1 MiB write, so the session now logs one chunk of it at a time. That
alone lowers the neighbor's write p99 from 3.9 to 2.1 ms and its read p99 from 1.2 to 0.8 ms, and the
hot volume from 632 to 367 MiB/s. Large reads are not split, and cost the neighbor a p99 of 4 ms.

A window that always applies would cost the 8 x 32 jobs their large batches, so it applies only while
a light volume is active on the primary or, by a flag in its acknowledgements, on the mirror. A fixed
window would throttle a path with a long round trip and prolong the end of a stall, so no request
waits more than 50 ms for it. Not built: delaying a hot volume's acknowledgements until the
checkpoint has caught up. That removes the log's pacing from the neighbor's path, but does nothing
about large writes or reads.

## Bounds

**Pending writes.** A node pauses connections that bring writes while 64 MiB are not durable. A
paused connection cannot answer pings, and overload would look like a failure and start recovery,
so it sends pongs unasked. Writes that wait for a mirror are not counted: pausing for them would
spread one volume's stall to all on the connection. Bounding those too needs credits in the protocol.

**Snapshot slots.** Refusing writes when a slot is nearly full would let degraded volumes block
healthy ones, and a mirror cannot refuse at all. The slots instead hold the worst case. With 16 bytes
for each uncommitted range and 8 KiB of metadata, that cost 19% of a capacity below 16 GiB. The worst
case is many tiny replicas, whose ranges need only 2 bytes and whose lists of bad blocks are short.
Using both facts leaves 4.3%, and at most 2.1 GiB. Fewer uncommitted writes for a small replica would
save a little more, but both members would have to agree on the limit while the volume grows.
