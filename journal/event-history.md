# The history of events

## Problem

After an incident, nobody could say which volumes it had hit. No log named a failover, copy or stall. Prometheus showed
0.6 s for stalls of 4 to 7 s, because a gauge sees only the stalls that are in progress at a scrape.

## Options

Only the chosen ones were built. The others are rejected by reasoning.

| Question | Rejected | Chosen |
|---|---|---|
| Where is the history? | In each volume's record, which every failover writes and every standby and takeover reads. On the servers, which are the ones that fail. In Prometheus, which would need a series for each volume | One log for each zone in etcd, with 256 events to a key and 2,048 keys. In memory, each event points to the previous one of its volume |
| When is an event stored? | With the failover's transaction, which would lengthen the stall that it describes | In the background, at most 8,000 a second. A leader that crashes loses its last events, which its log still has |
| Who measures a stall? | The client, which would need a report to the controller for each one | The primary, which the client tells how long it had waited before its session. A wait that has not ended comes from the client's calls to the controller |
| How does it reach the controller? | A message for each stall | In a heartbeat every 2 s, with the rates and the stored bytes. It has the longest stall of each volume; the histogram has all |

The bound is the zone's, so a storm can push a quiet volume's history out. 500,000 events hold about a dozen for each of the
40,000 volumes of a large storm.

## Cost

`controller-scale --servers 600 --volumes 140000 --creates 4000 --failovers 4000 --threads 2 --repeats 2` ran once with and once
without activity reports, against the same controller, at a load average of 55 to 84. A fifth of the volumes were active. Both
runs record the events of their failovers.

| | Without reports | With reports |
|---|---|---|
| The leader's cores and memory in a quiet zone | 0.11, 158 MiB | 0.16, 169 MiB |
| 4,000 failovers | 1.1 and 1.3 s | 1.1 and 1.2 s |
| Takeover of the controller | 2.7 and 2.6 s | 2.8 and 3.9 s |

No lease lapsed in a quiet zone or in these rounds. A new leader receives a report for every volume in its first 2 s, which may explain the slower
takeover; two rounds on a loaded machine cannot tell. At 6,000 servers the reports would add about half a core to a main thread that
already uses 0.54. When that size was measured, with 1.66 million pairs, the reports took 43% of a saturated main thread, and leases lapsed
37,105 times during 40,000 creates. Each lease now states the interval, which is 10 us for each pair of the zone and at least 2 s. The same stage then had 15 lapses, and
the quiet main thread fell from 0.79 to 0.63 cores.

## The operator page with 1,000 servers

A browser test replaces each zone's server list by one of 1,000. The rack grid and the list of failed servers pushed the stalled
volumes off the screen, and the grid's scroll box hid a third of the racks. A server with one failed disk was drawn as down, with
the advice to start it. Every feed's reply rendered the whole page, so the zone's view took 38% of a core. With at most two
renderings a second and a shared number formatter, it takes 10%.
