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

**Late bytes and the budget.**

A stalled link or client may forward bytes late, in a second for which they were not charged. Three rules keep those within the budget:

- A node reduces its rate by the most that was unacknowledged in the last second.
- It has no more unacknowledged bytes than its standing rate sends in a second. That is about 300 KB of data at 1 Gbit/s.
- The unacknowledged bytes of a closed stream count for 6 s more. By then they have arrived or are gone.

- **Resources and a small benchmark.** A client has one relay connection to each node, which its volumes share and no tenant request uses. At most 2 MiB of a stream are in flight in each direction.
  `python3 -m bench.link_cut`, as root with `PYTHONPATH=tests`, cuts the link under a volume of 512 MiB. On a busy 32-core machine with data on tmpfs, a writer of 4 KiB blocks stalls for 0.52 s. One of 16 MiB requests
  stalls for at most 1.1 s, and continues at 89 to 143 MiB/s.

## A link cut with more compute hosts

**The question for separate machines.** `link-cut` missed its target on the stand-in, which had no idle processor, and on separate machines whose clients each opened relays for 625 volumes on one thread.
Does the current version meet p99 3 s and maximum 5 s under 40,000 volumes when neither the servers' nor the clients' processors are saturated beforehand? That takes more cores than one machine has:
25 machines for the 1,000 servers, as before, and three times as many compute hosts.

**The run,** once, with 0db2700d. The 25 five-core machines were 61% busy at the median before the cut, and 48 two-core machines applied 15,000 IOPS to 9,984 of 40,032 volumes. Every volume stored 32 KiB and had a standby.
All links were down within 0.6 s, for a minute.

| Write stall, s | p50 | p99 | Maximum |
|---|---|---|---|
| The 15 s before the cut | Under 0.1 | 0.63 | 1.3 |
| **The cut and the 20 s after the heal** | **0.75** | **2.6** | **5.2** |
| ... its first 15 s | 0.71 | 2.5 | 3.6 |
| ... the rest of the cut | 0.13 | 0.60 | 1.5 |
| ... after the heal | 0.24 | 2.0 | 5.2 |

The p99 meets its target, and the maximum misses it by 0.15 s. It came after the heal, when 40,000 standbys resume, and on one compute host; the other 47 had at most 3.6 s. It was not traced, and no code was changed for it.
No read was wrong, and reads stalled for at most 1.8 s. Nothing was copied from the fourth second of the cut until the heal. Placement evacuated 11 servers as slow before the cut and 7 after it. The replicas were not compared, and the traffic was not metered.
Both the version and the number of compute hosts differ from the run with 6.1 and 7.2 s, so this run does not show what each gains.
