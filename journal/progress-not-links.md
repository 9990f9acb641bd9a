# Judging a volume by its client's progress

## Problem

A link that dropped large packets stalled a writer for 327 s while `volume explain` said "healthy and writable". A
primary without free descriptors stalled one for ever. Three ages were reset by events that are no progress:

- The client compared request ids, and a resent request gets a new one.
- A member ended its outage at each reconnection, so the copy limiter never saw one of 5 s.
- A new session restarted the writer's wait.

## Decisions

**An outage ends when the pair is in sync.** The second after a reconnection, in which no copy runs, stays: without
it a small volume's copy could win against a rejoin that is milliseconds away. But an outage gets it once.

**The mirror proposes the takeover.** The primary may be unable to hear the client, and a client should not write to
the controller. The controller accepts only while the primary's heartbeats arrive, so that a mass failure still
goes through its paced detector.

**The client asks once.** Our first version repeated the request with backoff, which kept the mirror stateless. It sent
13 watches in 10 s, and a test rightly insisted that waiting adds no requests. Now the watch carries the request and the
mirror repeats the proposal.

**Flapping has two causes.** If the client's own link drops large packets, each member looks better than the other. So
the request is padded to 10 KiB, and never arrives over such a link. Lost replies are not caught that way, and a backoff
within one silence covers them. A fixed limit on takeovers was rejected, because it would delay one that is justified. The
other cause is placement, which would hand the role back to balance primaries; a hold-down in the controller stops it.

**The controller learns of stalls from the client's lookups,** which it made anyway. A volume that waits for its own I/O
limits would look stalled too, so a limited volume counts only if the primary is unreachable or a member reports a fault.

## Results

Real processes in network namespaces, on a busy machine, one run each:

| Fault | Result |
|---|---|
| The agent's packets to the primary are dropped, three times | The write took 0.78, 0.91 and 0.94 s, with one change of epoch each |
| Only those over 1,500 bytes, three times | 0.84, 0.87 and 0.94 s, with one change each |
| Those over 1,500 bytes to both members, for 10 s | No change of epoch. The volume was `degraded` and `STALLED`, with a wait of 10.02 s |
| Packets over 1,500 bytes between the members, three times in a row | 1, 1 and 6 s. The third waits for the copy limiter |

## Details and rare cases

- An outage of a pair lasts until it is in sync again. Only its first reconnection gives a rejoin 1 s in which no copy runs.
- A very slow path to the primary also causes a takeover: data has queued on it for 2 s, and a 64 KiB ping reaches the mirror within 50 ms
  and at least eight times as fast. A host whose own link is full fails that test.

**Takeovers and reports of a stall.**

- **The members** learn the writer's whole wait from the client, and report it to placement.
- **The mirror takes over** when the client has had no reply for 0.7 s, and the primary does not answer its pings either. The client asks for that with a
  message larger than any MTU, so it reaches only a mirror that writes would reach. It waits up to 5 s while its host's link is congested.
- **A very slow path** to the primary also causes a takeover, if data has queued on it for 2 s and the path to the mirror is eight times as fast.
- **The roles do not flap.** After a takeover that brings no reply, the client waits seven times as long. Maintenance and rebalancing do not swap the roles back
  for 60 s, which doubles with repeated takeovers, up to an hour.
- **The controller** hears of a stall from the client within about 3 s, even if both members are down. `status` counts the volume as `STALLED`, and `volume explain` and the
  client's log describe the wait. The volume is `degraded`, unless it may be waiting for its own I/O limits.
