# Recovery policy

A write to a degraded volume waits for a whole copy, and copies share a budget. So the order of the
queue and the use of the budget are the write stall. Unless stated, figures are from
`bulkhead-region`: 600 servers at 10 Gbit/s, 140,000 log-normal volumes (mean 4.8 GB), 92% full, 20%
written, budget 20%, no standbys, one seed. `sim/region/compare_policies.py NAME` reruns a table.
They date from the commit "Run small copies side by side". [The results](runs-scale.md)
have the model's current figures and its error.

## Planning from nothing in every pass

An incremental scheduler needs separate code for admission, preemption, lending and budget changes.
Here every pass offers the budget in queue order and stops when it is spent, and `GrantLedger` alone
enforces P4, whatever the plan says. Blocked tasks are not scanned, and passes are spaced in
proportion to their cost. In `mass-loss` the scheduler took 0.10 cores, protobuf parsing excluded.

Looking up the task of every degraded replica in every report was 60% of the time in `link-flap`.
Reports are now compared with the previous one first. That gain was not measured by itself.

## Queue order (`order`, mass-loss for 600 s)

| Order | Mean stall, s | p50 | p99 | Over 30 s | Mean over the bound | Writers still queued |
|---|---|---|---|---|---|---|
| Writers first, shortest first, tenant weight 0.01 (chosen) | 72.0 | 32.8 | 415 | 51.8% | 1.20 | 21 |
| Arrival order | 199.5 | 193.4 | 504 | 90.4% | 3.34 | 15 |
| Writers not first | 193.2 | 32.8 | 600 | 51.8% | 3.67 | 1,117 |
| Tenant weight 0 | 69.1 | 31.2 | 413 | 50.9% | 1.15 | 22 |
| Tenant weight 1 (fair queuing) | 120.2 | 74.8 | 473 | 65.3% | 2.01 | 22 |
| No aging | 72.0 | 32.8 | 415 | 51.9% | 1.20 | 23 |

The bound is shortest-remaining-first on one link with the whole budget, or on each source by itself
if that is higher, over the writers that got a new replica. All variants used 93.5% of the budget.
Strict fairness costs 74%; a weight of 0.01 costs 4% and still lets another tenant's volume of twice
the size pass after 100 volumes. Aging is free here because all writers arrive together.

## Peers per server (`peers`, server-failure, mean of 8 seeds)

| Limit | Peers | Mean stall, s | p50 | Over 30 s | Exposure, volume-seconds |
|---|---|---|---|---|---|
| 4 | 4 | 30.9 | 13.5 | 29.9% | 101,800 |
| 16 | 16 | 15.3 | 6.3 | 15.3% | 32,600 |
| 32 | 32 | 11.9 | 4.8 | 9.2% | 18,400 |
| 64 (chosen) | 64 | 8.8 | 3.8 | 5.9% | 12,100 |
| 128 | 128 | 9.0 | 3.8 | 5.3% | 8,200 |
| 600 | 447 | 8.9 | 3.4 | 4.6% | 5,600 |

Past 64 the stall is each volume's own copy time. Connections keep growing, and so does the chance
that two dead servers share a volume: about peers / 599.

## Hold-down (`hold-down`)

With 20% writers, correlated hold-downs of 4, 15 and 60 s gave the same result in `link-flap` (18.9
TB copied, mean stall 21.1 s): writers take the whole budget, so idle volumes never start. The value
matters only with few writers. With 1%:

| Hold-down, s | Copied, TB | Exposure, million volume-seconds | Mean stall, s |
|---|---|---|---|
| 4 | 16.2 | 8.5 | 11.5 |
| 15 | 10.2 | 9.1 | 11.5 |
| 60 (chosen), 300 | 4.3 | 10.5 | 11.5 |

60 s copies a quarter as much for 22% more exposure.

## Standbys (`standby`, `standby-mass-loss`)

On real processes, a 1 GiB volume whose full copy takes over 5 s stalled 0.76 s when its primary was
killed and 0.05 s when its mirror was (one run each, `test_recovery_plane.py`). At region size about
7,600 volumes were given a standby.

| Standby if a copy takes | Standbys | Quiet budget use | One server (4 seeds): mean stall, s; over 30 s | `mass-loss`: mean stall, s; over 30 s |
|---|---|---|---|---|
| Never | 0 | 0 | 8.6; 6.4% | 72; 52% |
| 5 s (chosen) | 7,900 | 25% | 3.5; 2.1% | 31; 33% |
| 20 s | 2,300 | 2.7% | 4.7; 0% | 53; 46% |

20 s is cheaper and has the shorter tail when one server fails. 5 s stays for its lower mean, and
because it is clearly better in a mass loss. Why its tail is longer was not examined.

## Ten times the zone (6,000 servers, 1.4 million volumes, no standbys)

| Scenario | Writers | Mean stall, s | Over 30 s | Peak budget use | Scheduler, cores |
|---|---|---|---|---|---|
| `server-failure` | 63 | 8.0 | 7.9% | 5% | 0.05 |
| `link-flap` | 143,000 | 20.2 | 0% | 96% | 1.05 |
| `mass-loss`, 200 s | 118,000 | 71.6 | 56% | 96% | 1.12 |

The scheduler has one thread, so it would fall behind in a storm of this size. These runs shared
eight cores with the other comparisons.

## Writers that wait beside an unused budget

On separate machines, writers waited through a flap for `target_busy` and `migration_limit`. The
stand-in hides that, because its budget is the limit. It showed on 70 real servers with 2,800 volumes of
256 KiB, 4 MB/s each and a 20% budget, in a flap of 90 s (one run each):

| | Stalled writers in the flap | Stall p99 | Over 30 s |
|---|---|---|---|
| Before | about 45 | 66 s | 2.9% |
| A probe ends when the target answers | 15 to 35 | 20 s | 0.6% |

A probing copy kept its low rate until its remaining bytes fell, and they fall by whole chunks: 64 s at
the lowest rate, and 46 s on the stand-in. The probes also filled their 2% of the budget, which is the
`target_busy`. The region model moves data as a fluid, and so never showed it.

The writers that still wait have used their two copies. The stable servers had 343 free slots for 356
writers, some of which need two, so the last ones move to servers that flap again. A third copy would
go to such a server too.

**The limit for a peer that is gone** delayed the fifth copy in 330 s by up to 64 s, and so held writers
for 25 to 56 s after repeated disk losses.

| Option | Outcome |
|---|---|
| Cap the delay at 8 s | A volume that crashes its servers could take one down every 8 s |
| Count only servers that failed soon after the cutover | Misses a volume whose fatal request is rare |
| Count only former servers that are still down | Chosen. A server that is up again, with any disk, is no lasting damage, and a rejoin would crash it just as often |

The limit of two copies held a writer for up to 330 s if its peer stayed cut off but kept reporting. It
now ends after 60 s of one outage. Both rules have unit tests.

That still outlasted a guest's timeout when single servers failed one after another, as the black-box
check showed. With four real servers, one volume's primary was paused eight times, a few seconds apart.
The first six write stalls were 0.8 to 2.0 s, and by then every server counted as flapping.

| Option | Last two stalls | Outcome |
|---|---|---|
| 60 s for every outage | 44 s, 25 s | |
| No limit outside a storm | Not run | A link that drops for a second at a time could move its volumes without end |
| 5 s, unless servers have failed together in the last 330 s | 5.5 s, 5.5 s in two runs | Chosen. `link-flap` begins with a correlated failure, so it keeps the 60 s |

## What went wrong

- **Equal nodes formed equal pairs.** Ties went to the lowest index, so in a small zone a server had
  one peer and its volumes one source. New peers now get a small bonus, and scores some noise.
- **Standbys took 93% of the budget** of a quiet zone, so a writer's copy first had to revoke one.
  Background copies now get half.
- **Volumes with both members cut off held the budget** while their connections timed out: 30% of it
  carried data in `link-flap`. With a low probing rate for copies that will probably fail, 92%.
- **A flapping server was not recognized on real processes.** The rule was "unreachable for most
  peers", but only links with writers fail promptly. The healthy mirror did not report for up to 10
  s either. The model hid both, because there both members notice at once. The end with more failed
  links is now blamed, and the other member is told to probe. The small `link-flap` scenario went
  from 2 copies to 7 (one run each).
- **A preempted copy lost its candidate** after 15 s. It now keeps a grant with a rate of 0.
- **A copy that pays after sending overdraws** by one message, which thousands of short copies
  multiply. Nodes pay first, so only concurrent copies need an allowance.
- **A rejoin share of 1%** left copies at most 91.3% of a 20% budget. At 0.5% it is 93.6%.

## Calibration

`sim/region/calibrate.py` gives the model a measured run's sizes, load and fault times. No constant of
the model was fitted. For that the model gained stored bytes apart from sizes, each server's own flap
periods, and a change of leader in `mass-loss`; its exposure no longer counts volumes with no live
copy. The `link-flap` figures above are from the earlier schedule, in which all links changed together.
