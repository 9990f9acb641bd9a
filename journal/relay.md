# Relaying through the client

## Problem

A cut link between two servers stalled their volumes although both copies were alive and identical.
On the stand-in, `link-flap` had a write stall of 23 s at the median and 53 s at most, and `link-cut`
stalled every writer for its whole 60 s. One cut link under a 512 MiB volume cost 19.7 s, the time to
copy it. The client reaches both members, and a volume without a client has no writes.

## Decisions

These options were weighed on paper. Only the chosen ones were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What a stream carries | One pair | One stream for all volumes of a client and a server pair. 40,000 volumes on 1,000 servers spread over 500,000 pairs and many clients, so almost none would share. It would also let one volume's secret carry another's traffic. The client's TCP connections are shared instead |
| Its protection | TLS inside the stream, resuming the direct link's session | A key exchanged on the direct link needs no handshake, but a server that restarts or a volume that is created during the cut has none. A key in the config reaches the client |
| The port | The recovery port | The data port needs no firewall rule, but then nothing outside the daemons could count relayed bytes, and the first frame would have to tell the two kinds of connection apart |
| Who starts it | The primary, when its link has failed and a write waits | The client cannot tell a cut link from a slow disk or an I/O limit. Starting when a reply is 100 ms late would save 0.4 s, but under overload every reply is late, and handshakes would feed it |
| Flow control | A window of 2 MiB between the members | Pausing the client's connection would let one slow mirror stop the other volumes on it |
| The budget | Rejoin's allowance, and a grant that follows the measured rate | A standing share of its own would be taken from copies at all times |

## Order across channels

Before, a new connection closed the old one, which kept sync requests in order. With several channels,
a link that heals delivers an old request after the pair has moved on. The mirror would take its primary
for a replica that has lost writes, or adopt a dead pairing and drop every write while it answers pings.
A counter in the request does not order the requests of two processes of the primary. So a request names
the last one that the mirror accepted, and a change of channel is a compare-and-swap on that. It costs a
round trip only if the primary's guess is wrong.

`spec/relay.pml` holds with two relays, five requests and two writes (4.0 million states). It fails if the
mirror ignores the name, and also if the name changes only with the channel, which looks sufficient.

## Results

All on one 32-core machine that others loaded (load average 35 to 75), with data on tmpfs. One run each,
unless a count is given.

| Case | Without the relay | With it |
|---|---|---|
| `link-flap`, `medium`: write stall p50 / p99 / maximum | 3.6 / 10.8 / 16.0 s | 0.59 / 0.91 / 1.04 s |
| ... recovery bytes between servers, of the affected bytes | 29% | 0 |
| `link-cut`, `medium`, 600 writers: p99 / maximum | The whole cut | 0.72 / 1.03 s |
| One cut link, 512 MiB, 4 KiB writes (`bench.link_cut`, three runs) | Not measured here | 0.51 to 0.52 s |
| ... 16 MiB writes, one at a time | Not measured here | 0.87 to 1.09 s, then 89 to 143 MiB/s |

Of the stall, 0.5 s is the failure detector's. The relayed flap put 570 MB on the wire, against 189 MB for
the copies that it replaced, because every write crosses twice and a pair stays relayed for 5 s after its link
returns. `link-cut` peaked at 22% of a budget of 1.6% of the bandwidth. The write p99 of unaffected volumes
rose 1.7-fold in the flap and more in the cut. They share the load generator's threads with the relays,
but scenarios without relays missed that target on this machine too, so the cause is not established.

Exposure falls, since a relayed pair has two live copies. A stream's memory was not measured; it is two TLS
sessions and up to 2 MiB in each direction.

`isolation-flap` leaves no relay. At the `medium` size its write stall was 3.7 s at the median and 8.4 s at p99,
against 40 and 77 s for the naive policy within the same budget. It copied 122% of one copy for each target,
above the target of 110%. That measure samples the copies every 3 s and ignores the tenants' new writes, so it is
not known how much was really sent twice.

## What went wrong

- **Demand was held too long.** A node first asked for its peak rate of the last 2 s. Under a tight budget
  that presumably left every node an equal share: single writes waited up to 1.2 s long after the cut had begun,
  and the p99 of `link-cut` was 1.09 and 1.02 s in two runs. Counting a burst only while it waits gave 0.72 s.
- **Catch-up was taken from any stream.** A review found that a client could hold a write of a peer's previous
  process until its sequence number had been reused. The model has no restarts, so it could not show that.
- **Pongs and refusals were charged,** so any agent could have put a node's rejoins into debt.
- **A control stopped failing.** `link-cut` with `catch_up_without_data` passed, probably because a write now waits for the
  mirror's confirmation before it is logged, so that a cut seldom finds one in flight. At the `small` size, the
  scenario now loses every writer's write first.
- **The simulator does not catch `accept_delayed_sync`** in 1,000 seeds, presumably because the pair syncs again.
  The model and a scripted test do.

## Details and rare cases

- A request for a relay pays in advance for the client's handshakes and pings, with 9 KB, which is more than they take.
- The unacknowledged bytes of a closed stream count for 6 s more. By then they have arrived or are gone: both sides reset a connection that
  does not deliver them within 1.5 s, and a client that has been paused for 2 s closes its streams without forwarding anything.
- A member also takes catch-up only from its present channel, and the primary closes a stream that it leaves.
- Each stream has its own TLS session, which resumes that of the direct link.
