# The rate of cutovers in a domain's loss

## The problem

A lost domain of a zone of 600 servers needs 93,000 cutovers, and 3 s allow 32 us for each. The main threads of the controller and of placement each took 60 to 70 us.
Both profiles were flat. On the test machine, a virtual one, a dependent load from a 256 MB table takes 390 ns, or 190 ns with huge pages, while independent loads take 15 to 25 ns each.
One lookup of a volume's record cost 3 us. So the limit is the number of cache misses that wait for each other, and not the number of instructions.

## The result

An idle 32-core machine ran `controller-scale` on e8d617a8 and on this design in turn, three times each. The table has medians and ranges. Times run from the loss of power, which the survivors detect at 0.5 s.

| | Before | After |
|---|---|---|
| Last cutover, s | 5.2 (5.2 to 5.7) | 2.9 (2.8 to 3.7) |
| ... with both leaders lost, s | 8.5 (8.4 to 9.3) | 5.1 (4.4 to 5.5) |
| The controller's main thread, us for each cutover | 47 (47 to 52) | 22 (21 to 30) |
| Placement's | 50 (48 to 54) | 24 (23 to 33) |
| Failovers before a cutover | 2,000 (75 to 3,600) | 10,400 (9,800 to 11,800) |
| Quiet main threads of the controller and placement, cores | 0.42 and 0.19 | 0.10 and 0.14 |
| Quiet placement with all of its threads, cores | 0.19 | 0.27 |

The earlier figures include busy polling. A faster controller has room for more failovers, so reads resume sooner. The protocol did not change.

## What each change gains

These are single runs of a Clang build on a machine with a load average of 25 to 40, where two runs of one build differed by a fifth. Each row adds to the one above.

| Change | Controller, s of its main thread | Placement | Last cutover, s |
|---|---|---|---|
| None | 5.0 | 5.6 | 5.9 |
| The first group below | 4.6 | 4.9 | 5.2 |
| Network threads from 100 connections on, instead of 1,500. The default is now 200 | 3.5 | 4.4 | 5.3 |
| Huge pages for the heap | 2.7 | 3.5 | 3.9 |

The other changes were not timed apart, because the noise exceeded each of them. These are their shares of the thread in the profile, before and after.

| Group | Change | Share |
|---|---|---|
| 1 | The controller handles proposals and commits in batches, and prefetches their records. It drops a repeated cutover | Looking up the record of a proposal: 4.6% to under 1.5% |
| 1 | Messages are parsed into arenas, and a change holds its record once | `malloc` and `free` in the controller: 14% to 11% |
| 1 | No config is encoded for a server that is down, and no line is formatted that the log would drop | A third of the configs, by count |
| 1 | Deferred batches may use all six write slots | Unknown. It had gained nothing while the thread was the limit |
| 1 | Placement prefetches the tasks of a report, and seeks no better target for a current standby | Looking up holders: 5.4% to 1.5% |
| 1 | A server with many degraded replicas holds its inventory back for 3 s | Inventories and their review were 11%. They move to the end of the storm, and cost as much there |
| 2 | A task whose position is unchanged stays in its queue. A grant that has its base rate is not looked up again. Grants are built in an arena. A storm leaves the review of standbys to the sweep | Up to 6%, 5%, unknown and 7% before. Not profiled afterwards |

## With the leaders lost

Half of the grants came by 3.7 s, but half of the proposals only by 6.1 s, with an idle processor. A trace of single pairs showed two faults.

- A new leader has no source's word on a standby's lag, and estimated that it lacked nothing. A started promotion reported its real 256 KiB, so every waiting one ranked before it and preempted it, some several times.
  Copies below 1 MiB now rank alike, and a started one ranks first.
- A task that arrived before its standby's full report kept its estimate of a whole copy. That inflated the backlog, so each copy was stretched to a second. A full report now updates those tasks.

The median from grant to proposal fell from 2.4 s to 0.2 s. Of the remaining time, 3 s pass before the first grant: the election, and the expiry of the old leader's grants.

## What failed, and wrong guesses

- **Huge pages had been tried twice and dismissed.** The first time they gained 14% in the region model, and the second time the noise probably hid the gain.
- **Another allocator.** mimalloc took 5 to 14% off the threads, and jemalloc with huge pages 20%. The same program is the server, whose idle memory relies on glibc's `malloc_trim`, and glibc's own huge pages gain as much.
- **A search with several independent probes in each step,** for the nodes' sorted lists, which are a fifth of placement's time. With 4 or 8 ways it took 710 to 1,000 ns against 520 to 710 ns for `lower_bound`, whose speculation already prefetches.
- **Ten report entries for each cutover** included the domain's return. Before it there are six, and a short copy's entries were therefore not merged.
- **A hash map for placement's sessions** made one seed of 500 nondeterministic, because a leader that ends closes its connections in the map's order. It was taken back.
- **etcd** is not the limit. Its leader used 1.6 to 2 cores. Each deferred record is written twice, once for the standby, and a new leader would be right without the second copy. That would halve the bytes, and was not needed.

## Larger zones

Two changes are for 6,000 servers, and have unit tests but no measurement at that size.

- Servers sent up to 32 reports a second to a placement service that was seconds behind, and then gave up on its answers. They now send two while it is more than 0.4 s behind.
- All servers begin their passes over the figures together, and each took one or two reports. A quiet zone of 2,000 servers sent no entry for 20 s, so its 1.9 million came at once. A pass now lasts its whole interval.

One run with 2,000 servers at a load average of 130 shows only that the zone converges. Heartbeats were up to 7 s apart, and the leaders waited for a processor twice as long as they ran. They kept their terms,
servers reconnected to placement 1,186 times, and the 313,000 cutovers took 113 s. At the rate of the idle machine they would take 8 s, if the larger tables cost nothing.
[The storm at real size](storm-at-real-size.md) continues from here.
