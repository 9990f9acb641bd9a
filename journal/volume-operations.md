# Reporting a call only once it has taken effect

## Problem

Scripts on real processes showed calls that returned success without their effect.

- A forced detach returned when both members' leases had expired. Writes need no lease, so two members
  that restarted without a controller paired again and acknowledged the fenced host's write.
- A resize returned when the record was committed. A member without the space then served nothing,
  and no command could undo it.
- An attach that had expired in a paused process ran after a later detach.

## The fence

| Option | Why not |
|---|---|
| Wait for both members | A failed server would block the evacuation that its failure causes |
| Make pairing or writes need a lease | Healthy pairs would stop during a control-plane outage |
| Wait in the call for one member, and keep no record | A new leader, or a caller that only polls, sees a detached volume whose host can still write |
| A record that one member must store, while the other stores it or loses its lease | Chosen |

One member is enough because a write needs both, and a lone reader needs a lease, which follows the config. A
node that lacks its replica acknowledges configs without storing them, so it does not count. The price is a second
etcd commit for each detach, and up to one lease term if the mirror is silent; before, only a silent primary cost that.

A pending call first looked like any `unavailable` reply. Five of those open the API's circuit for the zone, and each
would have held one of as few as 8 slots for 5 s, so evacuating unavailable volumes would have blocked all other calls.
The error therefore has its own reason, and a call whose members are known to be down fails at once.

## The resize

Raising the size first and lowering it on failure is unsafe: a member may find space just before the rollback, and a write
beyond the old size is then acknowledged and hidden. So the members first reserve the size, which no client sees,
and the size rises afterwards. Rollback and cancellation then only remove the operation. A record holds one operation of
each kind instead of one in all, because a detach must never wait behind a resize.

The first version forgot that the member that *could* grow keeps its reservation after a rollback, outside every quota. The
store now gives up a replica's end, but never a chunk that was written or trimmed, so an outdated config cannot cost data.

## The attachment's owner

Moving the attachment's fields into one message would have meant writing each twice for as long as released servers and
agents read the old ones. They stay, one function copies them in both directions, and new properties go into a message.
A released controller keeps unknown fields of a record through a detach, so that message names its attachment number.

## Late requests

| Hop | Option | Outcome |
|---|---|---|
| Client to API | `tcpi_last_data_recv` | Chosen. A connection carries one request at a time, so it is the request's age |
| API to zone | The same | Rejected: the connection is shared, and any later request hides the age |
| API to zone | Subtract the event loop's last stall | Rejected: it misses the network, and cannot tell which frames the stall covered |
| API to zone | A deadline on the receiver's clock, learned from its replies | Chosen. It costs one round trip on a new connection |

Nothing bounds the time before the API, so a change can also carry a revision. It is a hash that includes the volume's id,
because a counter would match again on a new volume of the same name. It is not the record's version, which a failover raises.

The simulator showed the need by itself: in one of 2,000 seeds, the duplicate of a *refused* attach arrived after the
next detach and succeeded. An idempotency key cannot prevent that, since a refusal commits nothing.
