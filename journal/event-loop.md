# Event loop and transport

## Problem

A replicated write crosses three processes twice, and waking a thread on another core costs about
40 us. The same loop must also run in 1,000 idle processes on one machine.

All figures come from `io-bench`: two threads over loopback, one sending frames and one answering
each with an empty frame. The machine (32 virtual AMD EPYC cores) was compiling at a load average of
10 to 14, so each figure is the range of three runs.

## Results

| Job | Plaintext | Encrypted |
|---|---|---|
| 4 KiB round trip, no polling | 95 to 111 us | 100 to 119 us |
| 4 KiB round trip | 17 to 18 us | 26 to 30 us |
| Empty frames, depth 64 | 1.5 to 1.6 M/s | 1.3 to 1.8 M/s |
| 4 KiB frames, depth 64 | 660,000 to 820,000/s | 220,000 to 400,000/s |
| 1 MiB frames, depth 8 | 2,570 to 2,900 MiB/s | 780 to 980 MiB/s |

A durable 4 KiB overwrite on the shared ext4 disk has a median of 192 to 669 us. The first write to
a preallocated block takes 352 to 2,404 us, because ext4 journals the conversion of the extent: a
log should be written once before it is used.

## Decisions

**Polling.** Polling for 50 us before blocking cuts the round trip to a sixth, and the processor time
per frame from 79-94 us to 34-36 us, because sleeping and waking cost more than the poll. The loop
polls only above 8,000 waits a second, while a quarter of its processors are idle and at least a
quarter of its polls succeed. The `busy_poll` key sets the limit. io-performance.md later raised the
limit to 1 ms and lowered the threshold to 2,000.

**Timers after data.** The loop reads the clock, polls the sockets, delivers their data and then
fires only the timers that had expired at that reading. A timer that expires during the wait costs
one more iteration. In return a pause or a stall of this process never looks like a silent peer.

**Receive buffers.** A loop has 32 buffers of 64 KiB, and the kernel picks one when data arrives, so
an idle connection holds none. Up to 16 KiB are copied out, since a slice would pin the buffer; more
is passed on as slices. A payload that still lacks 32 KiB is received in place. Receives are
single-shot: multishot could neither pause nor switch to receiving in place without a cancellation.
When more than 32 sockets are ready, the rest are read with `recv` at once, to stay ahead of timers.

**Unsent bytes in the kernel.** A fixed `TCP_NOTSENT_LOWAT` of 128 KiB gave 2,160 to 2,430 MiB/s for
1 MiB frames, and 16 MiB gave 2,980 to 3,670 MiB/s in alternating runs. But a large limit lets a
healed link release a burst. The limit is now 2 ms of the connection's rate over its last 16 MiB,
between 128 KiB and 4 MiB, which recovers part of the gap and leaves slow connections at the minimum.

**tmpfs.** io_uring passes every tmpfs operation to a kernel thread. A 4 KiB write took 10 to 29 us
that way and takes 2 us inline, so operations up to 256 KiB run inline there.

**A byte loop.** The first profile of encrypted frames had 25% of its samples in
`std::ranges::copy`, which g++ 12 compiles to a byte loop for span iterators. `std::copy_n` on
pointers raised 4 KiB frames from 89,000-109,000/s to the figures above.

**Not measured, chosen by reasoning.** `IORING_SETUP_DEFER_TASKRUN` would tie a ring to one thread,
so the ring uses `COOP_TASKRUN`, whose flag also lets the loop poll without a system call. `SQPOLL`
needs a spinning thread per process. Registered buffers count against 8 MiB of lockable memory.
Aligned buffers are pooled per thread; the pool's gain was not measured separately.

## Headroom

Encrypted bulk transfer reaches half of the 1,930 MiB/s at which one core runs AES-128-GCM in
OpenSSL 3.0. Each end also copies every byte once between OpenSSL and the socket buffers. Kernel TLS
would remove that copy, but the test kernel lacks it.

## Idle memory

A process with 100 encrypted connection ends had 82 MiB resident just after a burst of 50 MiB, and
17 MiB (6 MiB anonymous) seven seconds later. Every two seconds the loop frees the pooled buffers that
went unused, and after a burst it calls `malloc_trim`.
