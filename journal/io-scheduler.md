# One I/O scheduler for each shard

## Problem

The neighbor guard gave each hot volume its own window, and let any request through after 50 ms. A flood
over 16 volumes took a neighbor's write p99 from 1.8 to 79 ms, and block status was not counted at all.
Copies, scrubbing and volume limits each had their own mechanism.

All figures are from `bench.fairness` on tmpfs with two servers, on 32 cores under a load average of 45 to
90, so only alternating runs in one row compare. Cells are medians of two to four runs.

## Design

- **Fair by running cost, not by virtual time.** With start-time fair queueing, a volume with a slow mirror
  would come to hold most of the window. Choosing the tenant with the least running needs no tags. Not built.
- **A write is charged until its commit,** so the primary's window also covers the link and the mirror's
  log. The mirror cannot reorder a link, and only signals. The primary marks hot writes, because a flood
  that it holds back looks light on the mirror.
- **A stalled volume leaves the window.** This replaces the 50 ms after which the guard admitted anything.

## What each step gained

| Step | Flood | Neighbor's p50, ms: before | After |
|---|---|---|---|
| One window for each tenant, base latency as a moving average | 1 MiB writes, 16 volumes | 12 to 404 | 6.4 |
| | Block status | 15.3 | 2.3 |
| | 4 KiB writes, 16 volumes | 2.6 | 5.3 |
| Dispatch in the next turn of the loop; base latency sampled without deep requests (together, against the guard) | Block status | 15.4 | 0.58 |
| | 1 MiB writes | 12.7 | 2.2 |
| | 4 KiB writes | 4.8 | 3.0 |
| Base latency as the minimum of 10 to 20 s; tolerance 1.75 instead of 1.25 | 1 MiB writes | 2.8 | 1.7 |
| | 4 KiB writes | 3.2 | 1.0 |
| Charge a read until its reply | 1 MiB reads | 3.9 | 2.0 |

The last step showed no gain in an earlier series (4.4 against 4.6 ms).

## Wrong guesses

- **A moving average as the base latency.** Each server's latency at its minimum included the other's
  queue, so the two raised each other's windows: a trace showed a base of 9 ms and windows of 4 MiB.
- **Dispatching with a zero delay.** The event loop runs several rounds of such timers before it reads a
  socket, so listings that need no disk ran back to back.
- **Counting light volumes against their tenant's guarantee.** The property test found that two light
  volumes then starve their tenant's hot one.
- **Defining the minimum by the running cost.** A light neighbor or mirrored writes kept it above the
  minimum, so the base was never measured, and the window did not grow on a long path.

## Result, against the guard

| Flood | Neighbor's p99, ms | Flood's requests/s beside it | Alone |
|---|---|---|---|
| None | 3.0 to 4.3 | | |
| Block status | 50 to 4.6 | 20,000 to 7,800 | |
| 1 MiB writes, one volume | 6.6 to 4.5 | 522 to 552 | 858 to 715; 588 to 620 |
| 1 MiB writes, 16 volumes | 191 to 8.7 | 835 to 594 | 876 to 771; 573 to 676 |
| 4 KiB writes, 16 volumes | 21 to 8.9 | 51,900 to 27,100 | 62,200 to 62,400 |
| 1 MiB reads, 16 volumes | 50 to 10.8 | 1,744 to 1,206 | 1,765 to 1,382; 1,432 to 1,611 |

The two series of the last column disagree in sign, so the cost to a flood that is alone is below this
machine's noise of about 20%. Beside a light volume a flood gets 44 to 87% of its rate alone: small batches
are the price of a short queue. A bulk window of 32 MiB instead of 8 changed nothing for writes, and gave
2,188 reads against 1,611 in one series. It was not adopted, because a neighbor that has been idle for
100 ms meets the whole bulk window.

## API bodies

Bodies were parsed in the order of arrival within a zone. The token is now verified first, and tenants take
turns. Beside 200 connections with invalid 8 KB bodies, another tenant's p99 fell from 157 to 5 ms. An
unverified tenant name would be cheaper, but would let anyone fill another tenant's queue.

## Details and rare cases

- A standby's passes yield at its source and at its own server. They slow down when the mean latency of the shard's tenants rises by more
  than a quarter, but not below 8 MiB/s of cost. They get 5% of the tenants' cost while the tenants' requests find, on average, 24 small
  requests or more running. A reserved standby yields only while it lacks less than its server could send in 0.5 s.
- A mirror cannot hold back a write, because other volumes' writes follow on the same link. It counts the write against its own window. If
  it has an active light volume, or one of several tenants has over 8 MiB there, its acknowledgements make the primary hold that tenant to
  the measured window.

**Windows, stalls and mirrors.**

- **The measured window** lies between 160 KiB and 8 MiB. It grows while the latency stays within 1.75 times the recent lowest, and returns to the minimum every 2 s to
  measure again. Under this window a large write enters the log in pieces of 256 KiB.
- **A stalled volume** has completed nothing for 50 ms or four times the usual latency. It stops counting against the window, and starts nothing more until it completes a request.
- **A standby's passes** slow down when the tenants' mean latency rises by more than a quarter, but not below 8 MiB/s of cost. A [stream](../docs/internals/copies.md#streams) does not yield.
- **A mirror** cannot hold back a write, because other volumes' writes follow on the same link. Its acknowledgements make the primary hold that tenant to the measured window instead.
