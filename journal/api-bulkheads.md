# Bulkheads in the API

## Problem

Calls to healthy zones must keep a p99 under 50 ms at 1,000 calls/s while 10,000 callers retry
against a zone that hangs. A call can hold a slot in a zone, a connection, memory and processor
time, and each needed its own bound.

All figures are from `bulkhead-api-load`: `rate` on zones a and b for 16 s and, 1.5 s in, `retry` with
10,000 new TLS connections on zone c, whose control plane was stopped with SIGSTOP. Zones had four
servers, on tmpfs. The 32-core AMD EPYC machine ran builds and other clusters throughout, so each
figure has its load average. They show orders of magnitude; none is a quiet-machine result.

## Slots

| Option | Result |
|---|---|
| One pool of 256 workers for all zones (`shared_worker_pool`, the control) | Healthy p50 14.9 s, and half of the calls fail |
| One bulkhead per zone | Not built. With `placement` down, hung creates would fill it and open its circuit, and detach must work then |
| Four per zone, by what a call depends on | Chosen. It also gives detach its priority over create |

Two rules came from asking what one tenant could do to the others. A timeout under 900 ms is not a
failure, or a caller with 1 ms deadlines could open the circuit for everyone. Priority applies only
within a tenant, or a flood of deletes would starve the rest.

## Processor time

The wrong guess was that bounded slots suffice, because a rejection is cheap. It costs about 60 µs
with TLS and cold caches, and 10,000 callers that retry at once keep 10,000 of them queued in front
of every healthy call. The profile was flat (kernel 30%, malloc 25%), so no local fix would do.

Rejections were paced from the start: past 2,000 a second each is held for 300 to 700 ms, which caps
the callers at 22,000 calls a second. The alternative, to stop reading a connection after a
rejection, would punish the healthy calls of a client that pools connections across zones. Pacing
was not measured alone.

Healthy p99 in ms (load average), with callers that ignore `Retry-After`. Each row adds one change.
The last three columns are alternating runs.

| Design | First runs | Round 1 | Round 2 | Round 3 |
|---|---|---|---|---|
| One event loop | 484 (23), 2,405 (40), 715 (61) | 289 (66) | 2,539 (119) | 941 (195) |
| TLS and HTTP on 8 threads | 154 (44), 35 (31) | 2,386 (73) | over 1% errors (126) | 271 (168) |
| Rejections released in 4 ms batches | 488 (56) | 5,366 (95) | 7,776 (145) | 119 (145) |
| Zones take turns on the main thread | 53 (46), 61 (48) | 839 (116) | 1,218 (232) | 45 (139) |

- **One loop** also failed to complete the handshakes: 5,200 to 8,200 of the callers got an answer in
  14 s. With callers that honor `Retry-After` its p99 was 576 ms (25), all from the second in which
  the 10,000 connections closed.
- **Threads** brought that case to 40 ms (43). They front one `ApiService`. A whole service per thread
  would scale further, but would multiply every per-zone bound and split the fair queues. The main
  thread stayed at 100% under callers that retry at once, so latency depended on the machine's load.
- **Batches** cut the share of thread wake-ups in the main thread's profile from 26% to 16%. They had no
  effect on latency that these runs could show.
- **Turns** make saturation harmless: the sick zone's requests queue behind each other, which slows
  their callers further. Against the row above it, p99 fell by 2.6 to 9 times in each column.

With the final design and callers that honor `Retry-After`, p99 was 52, 41 and 126 ms at load averages
of 115 to 131, against 38, 38 and 44 ms with no sick zone. That floor was detach, which waits for the
server's next heartbeat: p99 38 ms, where the other four calls took 4 to 8 ms.

## Callers that close at once

With the API pinned to one core and one connection thread, healthy p99 was 15 to 26 ms without a sick
zone and 330 to 420 ms with one. The first guess was the handshakes. But in every run p99 was about
135 ms below the maximum, which at 1,000 calls/s is the signature of a single pause. It was the end of
the run: the 10,000 callers closed together, and one iteration of the loop closed all their sockets and
TLS sessions. Eight threads had divided that pause and hidden it.

The end of a connection without a client certificate is now background work, like its handshake.
Connections between daemons still close at once, because failure detection depends on it.

| Healthy p99 and maximum in ms | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Before | 401, 537 | 365, 500 | 299, 437 |
| After | 26, 83 | 33, 92 | 84, 150 |

The runs alternated, at load averages of 67 to 170 with all processes of the run at nice -20: `rate` for
14 s, and 1.5 s in, `retry` for 12 s. One of three still misses the target of 50 ms. The one-core
machines, where p99 was 62 to 64 ms, were not measured again.

## What remains

- The API needs 1 to 2 cores during such a flood. In runs at load averages of 116 to 243, where it got
  about 0.6 of a core, healthy p99 was 0.8 s or worse. Nothing bounds the handshakes' share of
  the whole process.
- The figures above predate the event loop's change to newest-first handshakes with a larger budget.
  Two alternating runs of both versions on the overloaded machine could not tell them apart.
- A new connection competes with the flood's handshakes, which took about 5 s for 10,000.
- The calls that are in flight when a zone hangs wait for their deadline, and the queued ones for
  1 s. Rejections are immediate only once the queue is full or the circuit is open.
- Bulk work is bound by the main thread, at about 110 µs a call: 40,000 creates and attaches took 7.5
  to 10.5 s with 256 in flight.
