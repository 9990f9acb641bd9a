# Client library and agent

Figures are from one 32-core virtual machine that was compiling at the same time (load average 20
to 50), with four servers on tmpfs. They are single runs, so only large differences mean anything.

## Ordering overlapping writes

A resend is safe only if no newer write to the same block can be in flight, and a partial block
needs an atomic read-modify-write. Options, compared on paper:

- **Range locks with retry.** A long trim starves behind a stream of small writes, and n writes
  waiting for one busy block cost O(n²) retries after a stall.
- **One queue, blocked at its head.** A busy block serializes the whole volume.
- **An interval map of the latest write to each block** (chosen). A new write depends on the writes
  that it replaces in the map: first in, first out for each block, O(log n), no starvation.

The map also shows when a write can join an unsent one for the same blocks. With that, sequential
512-byte writes through NBD reach 115,000 IOPS at queue depth 32, against 2,700 at depth 1, where
each still costs a read and a write. Caching the last block would halve the latter; the design
forbids a cache.

Two windows, for reads and for writes, are not enough on a lone primary. Under Zipf load, reads of
the few in-doubt blocks pile up and fill the read window. Hence a third for reads that overlap a write.

## Finding the new primary

Watching the mirror only when the connection is silent misses one case: a deposed primary that is
cut off from its zone, but not from the client, answers pings and holds writes for ever. So a
volume whose oldest request makes no progress also watches the mirror, and later asks the
controller. The check compares request ids at a jittered interval, so the I/O path reads no clock.

A new connection carries only a ping until it is answered. Sending each volume's Open on every
attempt would save one round trip, but make a retry cost as much as the number of volumes. In the
simulator, 2,000 volumes with both members dead cause under 300 connection attempts and under 300
controller calls in 10 s.

## A dead NBD client's unread write

An NBD connection stops reading at 64 MiB outstanding. The first version resumed as requests
completed. If the client had died meanwhile and its successor had written the same bytes, the dead
client's unread write was submitted later and overwrote an acknowledged one. A test on real
processes reproduced it. The first fix resumed reading only after a send had succeeded. That still
failed in about 2% of tries; `departed-writers.md` has the replacement.

## Cost per request

| fio through NBD | Result | Agent CPU per request, user + system |
|---|---|---|
| 4 KiB write, 8 x 32 | 143,000 and 148,000 IOPS | 4 + 13 µs in the second run |
| 4 KiB read, 8 x 32 | 595,000 IOPS | 3 + 10 µs |
| 1 MiB write, depth 16, one volume | 1,080 to 1,190 MiB/s | 30 + 660 µs |

In the write profile no function of ours exceeds 1.1%; thread wakeups are 30%. For 1 MiB writes the
one thread of a volume spends its time in two kernel copies and in waking the client, whose socket
buffer of about 200 KiB the agent cannot enlarge. Splicing between the sockets would remove both
copies, but a resend needs the data.

Buffers above 2 MiB were not pooled, and faulting in fresh pages dominated large requests. Pooling
up to 32 MiB, by itself:

| MiB/s | Before | After |
|---|---|---|
| 32 MiB read | 702 | 1,387 |
| 32 MiB write | 451 | 897 |
| 4 MiB read | 603 | 1,238 |

With 1,000 attachments, each with an NBD connection, the agent has 26 MiB resident, uses no
measurable CPU while idle, and restarts in 0.4 s.

## The timers of a failover

A client has one connection per node for all its volumes. It connects to a mirror too, for the [proofs of reads](../docs/internals/replication.md#reads), and tries that again
every 10 s while it fails. An idle volume has no timer and sends
nothing; the agent calls `restore_idle_session` every 4 to 8 s, which opens a missing session, or pings the
primary. A deposed primary may still answer pings, so every eighth call without a request in between also asks the controller for a later epoch. While requests wait:

| Condition | Action |
|---|---|
| The connection is silent for 75 ms | One ping for the connection |
| The ping is unanswered for 75 ms, or the connection is lost | Each waiting volume sends one Watch to its mirror, and keeps its session |
| The connection is silent for 1 s | It is replaced. Attempts are at most 200 ms apart, with full jitter, and carry only a ping |
| No reply has come for 0.7 s, and the primary does not answer pings | A second Watch asks the mirror to [take over](../docs/internals/replication.md#progress) |
| Data has queued for 2 s, and the path to the mirror is much faster | The same Watch |
| The primary refuses the session | A Watch on both members |
| The primary answers pings, but a request is unanswered for about 0.5 s | A Watch on the mirror, in case the primary was deposed without knowing it |
| Both members are unreachable or do not know the volume | The controller is asked for the config, with backoff |
| Only the primary is unreachable or keeps refusing | The controller is asked at lower priority, about every 2.5 s |
| A stall lasts several seconds for any other reason | The same, with backoff |

A connection is not silent while bytes arrive, or while the data ahead of its ping is being acknowledged.
For 5 s after any of a client's connections has been in that state, the host's link counts as congested. A
silent connection then gets up to 5 s before it is replaced or a takeover is requested.

A node answers a Watch when it has news, so waiting adds no requests. Controller calls that bring
no news are limited to 20 per second for each client and zone, however many volumes wait. A stalled request's first query goes
before repeated ones, those before queries of lower priority, and a snapshot's routine checks go last. Each of these four classes gets about
four calls a second at least. Within a class the volumes take turns, and all segments of a volume count as one.

## The size in an NBD handshake

A handshake waits for an answer from the primary, of the last segment if there are several, or from the controller. While a resize is pending, only the
controller's answer counts.
