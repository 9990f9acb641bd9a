# Writes that nobody waits for

## Problem

Two reads of a block returned old and then new data with no write between them. The write came from a
writer that had gone: an NBD client that exited, an agent that restarted, or an attachment that was
detached. Only a forced detach had a rule. Separately, a dead NBD client's unread write landed on its
successor's in about 2% of tries.

## In the agent

The first defence was a timing argument: reading resumed only after a send had succeeded, "which shows
that the client is still there". It shows that the client was there at the send. It also did nothing
for a connection that was not paused, whose bytes the event loop may deliver after a later client's.

| Option | Result |
|---|---|
| Make a new connection's handshake wait for the closed ones | A successor may have been connected all along, and a stalled write would keep every new client out |
| Order every read after the earlier overlapping writes | Simple, but on a lone primary it holds reads of blocks whose writer is alive and waiting |
| Poll all connections before every request | Correct, and one system call for each request and connection |
| Ask the kernel only where order can be observed (chosen) | Before a write, if another connection has sent a request since this one was last checked. Before a read, if it overlaps a pending write. A single connection pays for one check |

The unread writes of a dead client are dropped. Those that the library holds go behind a barrier.
Marking each pending write would make a crowd of exiting clients quadratic, so a barrier only counts its
writes. While one is pending, every read that overlaps any unfinished write waits for it.

## On the servers

A lone member cannot know what its absent peer has logged. It can know whose writes those may be.

| Option | Result |
|---|---|
| Treat every detach as forced | Misses an agent's restart, and holds reads after a clean detach |
| The client says whether its predecessor settled, from its own state and a flag of the detach call | A program that uses the library has no such state, so its first read of a degraded volume would always wait |
| Both members record the writer before its first write (chosen) | Needs nothing from the controller, the API or the agent's disk. It costs one round trip and flush for each session that writes |

The primary clears the record by itself when the writer's session ends, because the stream delivers the
earlier writes first. So even a killed agent delays nobody if the pair was healthy. Only a writer that
left while the primary that it last wrote to was away does.

A first draft recorded the writer only on the mirror. That is wrong: the primary sends a write while
logging it, so after a power loss the mirror may be ahead. The draft also kept a session across an epoch
that its primary had not seen. The session's held writes could then be logged after another client had
read the blocks on the other member.

The announcement rides on the mirror's confirmation of the primary's role. A released mirror answers it
without storing anything, so a mixed pair keeps writing. A record without the field, from a released
disk or a released primary, means "unknown", and reads on that member alone wait for the next pairing.

With the old rule, 10 of 1,438 simulated seeds with departing writers ended in `unstable_read`; with the
new one, none of 2,500.

## Memory

Each connection could hold 127 MiB: the limit was checked before a request, not with it, and a partly
sent reply keeps its whole buffer. Writes of reset connections counted against nothing. Now a request
reserves its size before its payload is read, and the reservation travels with the library's callback.

One limit for the whole agent would let stalled volumes stop healthy ones. Allowing every volume one
request of any size is no bound at 64 MiB times a thousand volumes. So each volume has 4 MiB of its
own, and half of the pool is kept for first requests. A request above 4 MiB on a healthy volume still
waits if stalled volumes fill the pool with single large requests, which takes at least four of 64 MiB.
Streaming large requests in pieces would remove that, but a simple reply cannot report an error midway.

With 32 connections that never receive their 127 MiB of replies, the agent now has 149 MiB resident.

The first version kept a read's reservation in the library's callback, like a write's. Reads of exited
clients that waited behind a stalled write could then use up the volume's read memory. The connection
now collects a large read's pieces itself, so closing it frees them. That also removed a copy.

| fio through NBD, one volume | Agent's user time per request, released | Now |
|---|---|---|
| 4 KiB write, depth 32 | 2.9, 2.0 and 1.3 µs | 2.2, 2.2 and 2.2 µs |
| 4 KiB read, depth 32 | 1.6, 1.2 and 1.7 µs | 1.5, 1.5 and 1.7 µs |
| 4 KiB mixed, 4 connections of depth 16 | 1.3, 1.2 and 1.7 µs | 1.4, 1.7 and 1.6 µs |
| 32 MiB read, depth 2 | 2.3, 2.6 and 2.3 ms | 0.6, 0.6 and 0.6 ms |

These are alternating runs of 1.5 s on a machine with a load average of 17 to 27, so only the last row
shows a difference.

## A reader as a witness

A replica that has dropped a damaged log batch may have lost its writer's announcement, so it takes the
client that verifies it as the writer. That assumed that a client knows a sequence number only from its
own writes. Then read replies began to carry the committed sequence, and a simulated seed had a new
client vouch for its predecessor's uncommitted write. A read now carries the sequence only once the
earlier sessions' writes are committed.

A second live client broke the same assumption: a reader verified a replica that had lost the other's
acknowledged write. A client that has not written now counts only if no other writer is recorded.

## Two live writers

Two clients of one attachment took the session from each other, and one's read-modify-write undid the other's
acknowledged write. These options were compared by reasoning, and only the last was built.

| Option | Why not |
|---|---|
| End on `REPLACED` | The message can be lost, and the delayed `Open` of a dead predecessor would end its successor |
| A list of superseded ids | It is bounded, so a client that is paused for long enough passes for a new one |
| The client assumes the next number | A predecessor's claim that reached one member only would end its successor |
| **A number that both members store, and the client accepts before its first write** | One more round trip for each client, once |

Three of a million simulated seeds (60289551, 60856800 and 60971169) had a writer supersede itself. A member dropped the
log batch with the writer's number, and then became the primary. It took a number above its own for none at all. The rejoin
restored the number, the session claimed the next one, and the mirror refused the same client's pending watch, which stated the
earlier one. A session now keeps the number that its client states, and a client's number never rises. Comparing writer ids on the
mirror would not do, because the id is cleared when a session ends.

## Details and rare cases

- A client without an id counts as one writer for its whole attachment. The read of its read-modify-write (`IoRequest.is_base_read`)
  therefore waits whenever the peer may hold a write that the primary lacks.
- If the controllers fail before a client that has not written yet reaches a restarted or new primary, its first write waits for a controller. An idle agent reaches that primary within 8 s.

- **A writer's id.** The end of the session clears the id. So do a rejoin, a cutover, and the writer's next session if no write is outstanding.
- **Forwarded writes.** A primary that has [forwarded](../docs/internals/replication.md#writes) writes without logging them knows their blocks, so only reads of those blocks wait.
- **Writer numbers.** An agent derives its lock id from its state directory's lock and the host's boot id. Copies and rejoins pass the writer number on.
