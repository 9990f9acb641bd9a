# Planned moves, standbys and spare space

## A reboot

The runbook drained the server and rebalancing copied everything back. Maintenance now moves only the
volumes that were written in the last 30 minutes, and brings them back to the copies that they left.

`server restart-all` keeps the old, light mode: a process restart takes about a second, and moving a
fifth of each server's bytes for it would make an upgrade take days.

The list of volumes to bring back lives only in the leader's memory. Deriving it from cached copies
would survive a change of leader, but would also undo every rebalancing and every `volume move`. The
return names its target, because the substitute's own cached copy soon becomes the closer one.

## A full zone

A create waited for the next reports before it was refused, in case a delete had just freed space.
Those waits filled the API's lane, so most of a burst got a 503. Remembering the last refusal in
placement would have refused a create that follows a delete. The controller knows of deletes, so it
now says when there has been none, and placement then refuses at once. In
`bench.fairness --cases api-full-zone`, a create under 12,500 refusals a second has a p99 of 5 ms.

## Which volumes get a standby

The stall that a standby saves is proportional to the bytes that it takes, so that ratio ranks all full
volumes alike. The tail matters, so the benefit is the square of the stall for each reserved byte: the
largest first. The planner chooses the node too. When the copy planner did, shortest first, small
standbys could take the room that a large one needed.

`bulkhead-region server-failures`, fully written, 20% of the volumes with a writer. A failed server
returns after 60 s at the latest, which cuts off longer stalls. Both runs predate the spare space below.

| Standbys | Failures | Writers | Stall p50 | p99 | Over 30 s |
|---|---|---|---|---|---|
| Off | 100 | 8,500 | 2.4 s | 58.7 s | 3.5% |
| 5,818, after 1,200 s of warm-up (seed 3) | 20 | 1,817 | 1.5 s | 10.5 s | 0.28% |

Twenty failures are too few for a reliable p99: a run of 100 with standbys did not end in 15 minutes.
Standbys still used 46% of the budget at the end of the warm-up. The earlier order was not run this way.

The first version crashed in 3 of 2,000 simulator seeds: after a change of roles, two inventories can
each name a primary, and the pair was listed twice.

Failures in a row distorted the model, because the zone did not settle between them. A segmented 16 TiB volume stalled for up
to 1,050 s in ten failures in a row, and 136 s in ten independent ones. Each failure now runs in a forked copy of the settled
zone. [The stall page](../docs/methods/stall.md#region-size) has those figures.

The half-written zone misses its target of 1.5 s. By default only volumes over 3 GB get a standby, and a source copies its
seven or so smaller ones in turn. We expected a threshold of 128 MiB to fix that. On 100 servers, with standbys for 20,500 of
23,333 volumes, the median was 1.05 s, but 28% of the stalls exceeded 3 s and 26% exceeded their forecast. The cause is
not known. At full size, a pass over 123,000 standbys delayed the next by 1 s, so a waiting writer now skips seven eighths
of that delay. That changed the fully written zone's median from 1.60 to 1.56 s. A full-size run with a low threshold did
not end in 28 minutes. The default threshold stays.

## Standbys in unwritten space

The store used to guarantee a free row for every write by admission alone. With unreserved replicas it calls the replica
table before a mutation that could lack one, and that deletes a cache or a standby in the same call. Checking in each caller
instead would have to cover writes, trims of shared chunks, repairs and installs. An unreserved replica still counts with 1 MiB,
which keeps the manifest's bound. A promotion now restarts the copy, so that the target reserves its size before the seal.

## What standbys cost tenants

Standbys that kept up with a closed-loop load cost it 25% of its throughput. The background class did not prevent that: it
always may run 512 KiB, and a target queues only whole chunks. With 8% of the tenants' cost while they keep a standing queue, the
medians of six alternations differed by under 1%, within a spread of 7% on a loaded machine. Such a standby falls behind for as
long as the saturation lasts, so reserved standbys are exempt and still cost 25%.

## Spare space

Evenly filled servers leave the largest volumes without a target. Three nodes in different racks now
keep room for the largest volume, which costs no capacity: the space still counts as free, and is only
chosen last. A volume larger than a sixth of the zone's free space is not provided for, and is counted
in `no_target_count`.
