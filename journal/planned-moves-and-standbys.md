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

Standbys still reserve their whole size, so they cannot use space that is provisioned but unwritten.

## Spare space

Evenly filled servers leave the largest volumes without a target. Three nodes in different racks now
keep room for the largest volume, which costs no capacity: the space still counts as free, and is only
chosen last. A volume larger than a sixth of the zone's free space is not provided for, and is counted
in `no_target_count`.
