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
