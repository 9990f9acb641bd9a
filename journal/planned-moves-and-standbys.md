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
zone. [The stall page](runs-stall.md#region-size) has those figures.

## The half-written zone

With a threshold of 3 GB for each volume, this zone's stall p99 was over 10 s against a target of 1.5 s. A source copies its
seven or so smaller volumes in turn. We expected a threshold of 128 MiB to fix that, but on 100 servers 28% of the stalls still
exceeded 3 s, and a full-size run did not end in 28 minutes. Printing each long stall with its standby's state found the causes.

| Cause | Change | Effect by itself |
|---|---|---|
| The threshold looked at one volume, and the stall depends on the source's whole queue | Two servers leave only their smallest written volumes without a standby, up to 0.35 s of the link together | 108,500 standbys, where the fixed 128 MiB takes 123,000 and the old rule 26,300 |
| The model charged a running standby 64 KiB for each write. Real ones send the written blocks, 13 KiB: the benchmark sent 195 MiB/s for 194. The busiest volumes' grants then took the whole background share of their servers, and other standbys there never started | 13 KiB, and 64 KiB only when a copy resumes. This corrects the model, and not the product | The quiet zone uses 2.5% of the budget. With a warm-up of 240 s for 40, the p99 of a few failures fell from over 10 s to 1.36 s. The two were not run apart at full size; on 70 servers with 120 s it was 4.4 s before this change |
| A pass over all standbys may run only once a second, and a writer waited an eighth of that | Passes in between plan only the foreground classes | The wait falls from 110 ms to at most 14 ms, by the spacing rule |
| A promotion kept the rate of its standby's full copy, so a source's promotions held its link in turn | Its rate follows the delta | Three servers with 81 standbys recover in under 1.5 s, and did not before |
| An idle standby held 256 KiB/s, which is 28 GB/s for all | 64 KiB/s | Not measured apart |
| Matching grants with reports took time quadratic in a node's copies | Sorted entries, and a hash map | The full run takes 14 minutes |

Over 100 failures with 47,006 writers, the median is now 1.02 s and the p99 1.36 s. The fully written zones did not change, because
space limits their standbys. The price is a third copy and a third write for 77% of this zone's volumes, 328 TB in space that
holds nothing else. Placement needs 0.63 cores instead of 0.2, and a complete pass took up to 0.25 s on a loaded machine, during which
it answers nothing. The model's stalls leave that out. A zone therefore has at most about 131,000 standbys, the largest first,
so a half-written zone of ten times the size would not reach the target.

The stalls above the p99 that were examined had a standby on a server whose free space other promotions had just taken.

## The forecast

It assumes that every smaller written volume of the same source goes first. In the fully written zone where all volumes have a
writer, half of them write less than once in 3 s, so 21% of the forecasts are too high and 0.7% too low. Weighting each smaller volume by the
probability that it is written during the stall raised the accurate share from 81.2% to 83.2% on 150 servers, and the too low share from 1.4% to
1.7%. It was not kept. The stall depends on when each writer arrives, which no single number predicts, and an upper bound
suits the alert and `server check-stop`.

## Standbys in unwritten space

The store used to guarantee a free row for every write by admission alone. With unreserved replicas it calls the replica
table before a mutation that could lack one, and that deletes a cache or a standby in the same call. Checking in each caller
instead would have to cover writes, trims of shared chunks, repairs and installs. An unreserved replica still counts with 1 MiB,
which keeps the manifest's bound. A promotion now restarts the copy, so that the target reserves its size before the seal.

## What standbys cost tenants

Standbys that kept up with a closed-loop load cost it 25% of its throughput. The background class did not prevent that: it
always may run 512 KiB, and a target queues only whole chunks. With 8% of the tenants' cost while they keep a standing queue, the
medians of six alternations differed by under 1%, within a spread of 7% on a loaded machine. Such a standby falls behind for as
long as the saturation lasts, so reserved standbys were exempt at first, and cost 25%.

They now yield too, until they lack what their server could send in 0.5 s. With a share of 8%, three alternations gave a cost of 12%.
With 5%, seven gave 11% and twenty gave 5% (130 against 123 MiB/s), at a load average over 110 and a spread of 20%. Beyond that lag,
a short stall and the 10% cannot both hold: every write then needs a read and a third write, and a reservation chooses the stall.

## Spare space

Evenly filled servers leave the largest volumes without a target. Three nodes in different racks now
keep room for the largest volume, which costs no capacity: the space still counts as free, and is only
chosen last. A volume larger than a sixth of the zone's free space is not provided for, and is counted
in `no_target_count`.
