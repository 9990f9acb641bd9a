# Reports of changes, and the control plane in a domain's loss

## The problem

A profile of 0.4.0 at 6,000 servers had 79% of placement's thread in ingesting lists that had hardly changed. A server resent its
whole degraded list after each change, its copies and candidates twice a second, and its inventory every 5 s. A late answer ended the
session, which deleted the server's tasks, so it sent everything again. Nobody had run the 84,000 cutovers of a domain's loss,
because the synthetic servers had no writers, standbys or copies.

With those added, a second cost appeared that the profile had missed. Each answer listed all of a server's grants, with the target's
addresses, and that was more bytes than the reports: 30 MB/s against 21 MB/s in a quiet zone of 600 servers.

## The design

| Option | Why not, or why |
|---|---|
| Compare whole lists on the server, and send the difference | Needs no hooks, but each report then costs a server all of its copies and candidates, and the synthetic fleet 5.6 million comparisons a second |
| Mark changed pairs, and keep a copy of each sent entry | 170 bytes an entry, and ages and write counts are only right at the time of sending |
| **Mark changed pairs, and keep two hashes of each sent entry** | Chosen. One hash covers the state, and one also the figures. A new field is state without any change to the encoder |
| Round figures, and send them when they cross a step | A cold volume's write count crosses every step, and each reader's tolerance would be in the server |
| **Refresh figures at an interval that placement sets** | Chosen. A small zone is as fresh as before, and a large one costs a constant 50,000 entries a second |
| A full report after every reconnection | The feedback that made placement collapse |
| **Repeat the changes since the last acknowledged report** | Chosen. An entry replaces the earlier one, so those changes apply to any report since. `spec/reports.pml` has five wrong variants |

The same pass that refreshes figures also finds a change that nobody marked. It cannot find a lost change, because the hashes say that it
was sent. The simulator's `outdated_report` finds the injected loss in 3 of 105 seeds.

A full report is written in one turn of the server, like a registration. Pages by ranges of ids would bound that turn too, and were not built.

## Wrong guesses

- **A standby's lag.** A watermark that is a minute old makes a current standby look far behind, so placement takes the lag from the source's copy.
  The first estimate, a second of written bytes, was 20 times too small, because a resumed copy sends whole chunks. Two tests of the stall caught the low rate.
- **Reports would be the domain loss.** They were 10.4 s against 8.9 s. The rest is a cost for each cutover, spread over many cache misses in both threads.
- **Parsing.** It was 23% of the thread before, and 5% after. It therefore stays on the main thread. The network threads start only at 1,500 connections, which a zone of 600 servers does not reach.
- **Huge pages** for the heap (`glibc.malloc.hugetlb=1`) changed nothing.
- The first synthetic servers degraded a pair whenever the controller suspected its peer, and a starved driver then doubled the storm. A real server checks its link.

## Measurements

All are from `controller-scale` on a 32-core machine with a load average of 60 to 90, where a lookup in a large hash table took about 1 us. Counts are reliable,
processor times are inflated, and elapsed times varied from 7 to 13 s for one build. Each row is one run, with 600 servers and 140,000 volumes, each with a standby.

| Quiet zone, each second | Report entries | Report bytes | Grant bytes | Placement's main thread, cores |
|---|---|---|---|---|
| 0.4.0 | 610,000 | 20.9 MB | 30.1 MB | 0.71 |
| Changes | 42,000 | 1.9 MB | 0.05 MB | 0.35 |
| ... with standby slices, and periodic work six times slower while it changes nothing | 50,000 | 2.2 MB | 0.07 MB | 0.19 |

A lost domain has a third of the servers, and 93,000 pairs. Times run from the loss of power, and the survivors notice it at about 0.6 s.
Entries include the domain's return.

| Each adds to the row above | Report entries | Failovers | Controller, s of its main thread | Placement | Last cutover, s |
|---|---|---|---|---|---|
| 0.4.0 | 10.4 million | 46,700 | 7.4 | 10.2 | 10.4 |
| Changes, two runs | 1.4 million | 43,000, 46,700 | 7.6, 6.3 | 8.6, 7.2 | 8.9, 7.5 |
| Failovers wait for cutovers, with three small savings in the commit path, two runs | 1.2 million | 10,300, 13,300 | 7.1, 6.0 | 7.2, 7.8 | 8.4, 8.2 |
| Only copies with news are visited, holders are hashed, and figures pause | 1.2 million | 4,100 | 5.3 | 6.4 | 7.2 |
| Standby slices, and reports applied over several turns | 1.2 million | 6,400 | 4.8 | 5.6 | 7.1 |

The small savings were not measured apart. In the profile they were 4% for JSON, 5% for the indexes and part of 19% in `malloc`.
Giving deferred batches all six write slots gained nothing visible, and was taken back.

**Placement lost its term in one of eleven runs before the last row.** The log was not kept. The likely cause is that one turn applied every report that had arrived, which
was cheap only while a later report replaced an earlier one. A turn now applies 10,000 entries. The two runs since then prove little.

### The limit, and what stands in the way

This section describes the state before the work on [the rate of cutovers](cutover-rate.md).

The target is 3 s from the detection, and it is missed by a factor of two. etcd is not the limit: its leader used 0.6 cores for 14,000 records a second in deferred batches,
so its processor time would allow about 23,000 a second for each core, or 4 s on one core. Written one key for each record, as the seeding does, it took 24,000 a second on several cores, or 3.9 s.
Its highest rate of deferred batches was not measured. The two main threads are the limit, with 60 us for each cutover in placement and 50 us in the controller, where 3 s allow 32 us.
Both profiles are flat and consist mostly of cache misses, so an idle machine may be near the target. That was not measured. Placement handles about ten entries for each cutover,
and the next step is to send fewer: a short copy need not report its start, its listing and its seal apart.

At 600 servers, a link cut that degraded 146,000 replicas cost 357,000 report entries and no reconnection. After all servers had started at once, the zone was healthy in 9.4 s.

### 6,000 servers

One run with 1.4 million volumes shows fragility and nothing more, because the driver's threads were starved: heartbeats were up to 3 s apart, and the controller rightly failed servers over.
Placement never became quiet, since it had granted only 894,000 standbys after three minutes, and used 0.82 cores. In the link cut it was saturated, 2,121 sessions ended, and it granted only 1,358 copies in 22 s.
Neither leader lost its term. That build lacked the bound on a turn's reports.

## The first grant after an outage

A run of `placement-outage` had its first grant 12.7 s after the restart. That is probably the scenario's own timing: it restarts the killed servers 10 s after the backlog is answered, and until then
the zone may have no room left, because the controller has granted the waiting writers' copies during the outage. A [later run](storm-at-real-size.md#the-first-grant) found that nothing was grantable until then.

## The controller's memory

A controller had grown from 29 to 116 MiB over three API storms. Three storms that each created and deleted 3,000 volumes added 3.9, 3.1 and 3.6 MB, and left 9,069 records in etcd.
That is 1.2 kB for each deleted volume, about what a live record takes. A deleted volume's record stays for an hour or more, so the growth matches 75,000 deletions and need be no leak. No run was long enough to see it end.

## Details and rare cases

- Above 250,000 entries in a zone, the interval grows so that placement receives at most 50,000 such updates a second.
- While placement is more than 0.4 s behind, a server sends only its two periodic reports a second. A server leaves a leader that is silent
  for 2 s, so a leader with a backlog repeats its last answers.

**The delays of reports.**

| What changes | When placement hears of it |
|---|---|
| A degraded replica, a candidate, the progress of a copy, or the start of a stream's lag | In the next report |
| The inventory of members, cached copies and kept copies | Within about a second, or 3 s while the server has 32 or more degraded replicas |
| Stored bytes, write counts and a current standby's lag | Within 5 s, or later in a zone of more than 250,000 entries |

A new leader asks for full reports, from at most 64 servers at a time. A leader with a backlog extends no grant, so all copies pause while reports wait longer than a grant's term.
When a server's session ends, its volumes keep their positions in the queue for 5 s.

- **The totals of bytes.** `copied_bytes_total` and `rejoin_bytes_total` add up what the zone's servers report as sent. They survive restarts, but each change of leader omits the last second and what is sent before the first report to the new one.
