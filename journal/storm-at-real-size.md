# The storm at 2,000 and 6,000 servers

## The tool came first

`controller-scale` was too kind in two ways. Its standbys reported no stream and a constant write rate, and its copies ran on expired grants. With a varying rate, a quiet zone changed
6,000 grants a second. With expiry, a backlog of 1.5 s in placement pauses every copy, as it does on real servers. The tool now also prints why sessions end.

## What broke

These runs were on a machine with a load average of 60 to 160, which doubles the processor time of a cutover. That made it a good test of overload.

| Problem | Change | Seen afterwards |
|---|---|---|
| At 2,000 servers, 327 and 1,239 of 1,333 survivors reconnected to the controller. The run that recorded causes had only silences of 2 s. All write slots can complete in one turn, with 13,000 records | A turn publishes 2,048 | No reconnection, at a similar load |
| At 6,000 servers, a link cut ended 605 sessions with placement. The domain loss that followed kept both leaders busy with reconnections, and was stopped | A leader with a backlog repeats its grants | None at 6,000 servers, but on an idle machine, so this is no comparison |
| In that state, 56% of placement's thread was planning, mostly searches for targets | At most 32,768 copies of a class, as many attempts in a pass, and no new copy while as many cutovers wait | Not measured by itself |

A limit on started copies across all classes would let long moves block a writer, so the limit stops a class in the order of rank, as the budget does. A limit for each server that shrinks with
the zone would slow the drain of one server. Tasks without a target could fill every pass, so their polls are then spaced by their measured cost. That rule has no test.
A pass still reads the ledger entries of each source that has a copy, and a full hash table still grows in one turn.

## Processor time

An idle 32-core machine ran 2,000 servers before and after all changes, in turn. The host became slower during the series.

| | Before | After |
|---|---|---|
| From the median detection to the last cutover, s | 8.8, 10.5, 11.3 | 8.3, 8.3, 10.3 |
| Placement's main thread, s | 8.8, 9.9, 11.3 | 8.2, 8.4, 10.6 |
| The controller's, s | 8.4, 9.7, 10.8 | 7.8, 8.0, 10.1 |
| Quiet placement, cores | 0.13, 0.14, 0.17 | 0.12, 0.12, 0.15 |

Each run is better than the one before it, but the ranges overlap. The changes were not timed apart. These are the shares of the profile that they aimed at.

| Change | Before | After |
|---|---|---|
| A standby's rate falls only by two steps | 6,100 changed grants a second | 3,100 |
| `tcache_count=4096`, and a report's arena that fits that cache | `malloc` and `free` were 14 to 16% of both threads | Not profiled |
| Hashed sessions, closed in the order of their ids | About 9% of quiet placement at 6,000 servers | Not profiled |
| An unchanged standby is not indexed again | 3% of the same | Not profiled |
| A registration prefetches its records, and a returning node is announced only to those that heard of its absence | 22% and 4% of the controller during reconnections | Not profiled |

A cutover costs placement 26 us at 2,000 servers and 40 us at 6,000. The profile stays flat: no function has over 8%.

## The first grant

`placement-outage` had its first grant after 12.7 s, and after 5.3 s at the small size. The queue's reasons showed that nothing was grantable: the controller had served the writers during the outage,
and the idle volumes were held down. The figure measured the return of the killed servers. One more server now fails at the restart.
One seed then still showed 5.2 s, because its copies began and ended between two samples of the granted rate, so the measure also counts copied bytes.

## Not solved

- **`link-cut`.** The stand-in's servers take 14 cores before the cut, and the machine had none to spare: p99 was 11.7 s. The guess was the handshakes, but the load generator spent 56% of its time in system calls,
  and no handshake function reached 2%. The next guess was that a relay's acknowledgements travel alone, and they already share a packet with the reply. A second run ended at its time limit, on a host that withheld the processors.
- **A new leader continues standbys slowly:** 272 s at 6,000 servers. A standby holds the rate for its catch-up until its slice's next turn, 15 s or more later, and old figures inflate that rate.
  I tried to let a complete standby ask for at most an equal share until its target has answered, with seeded standbys that do not claim to lack nothing. With 2,000 servers and three threads, the stages `placement_start` and `standbys` then took 65 s,
  against 104 s without the limit. That is one run each, on a machine so busy that heartbeats paused for 2 s and the second run had more false failovers, so it shows little. No unit test separated the two,
  and a standby that really is behind would lose a turn, so the limit was removed again. It is in the commit "Keep standbys through a transient verdict on a slow server".
- **A link cut at 6,000 servers** cost 24 and 31 million report entries, against 0.9 million at 2,000. Whole lists before a full report, and repetitions for each attempt to reconnect, are the suspects. It was not traced.

## The slow takeover in a small zone

`LeaderTakeoverTest` is the expected failure. In the region model, 12 servers of 180 MB/s have 1,920 standbys, and placement is down for 6 s. With one slice, all standbys are current again after 16 s.
With ten, 16 are still behind after 100 s. The model's turns are short, so this need not be the whole cause at 6,000 servers. With 400 MB/s, ten slices took 16 s too.

Each slice may use only an equal part of the standbys' budget, even if the others leave theirs unused. I removed that rule, and the test passed. The standbys then took 94% of the budget instead of
at most half, and `SlicesBoundEachPassAndShareHalfOfTheBudget` failed, so the rule stays. A fix would lend the unused parts between slices.

## The measure of the first grant

The 2.3 s were measured when the scenario also took an increase of the copied bytes for a grant, because short copies fell between two samples. A second reader noted that copies which the controller has started raise that
counter too. The scenario again counts only a sampled grant, and has not been run at the stand-in size since.
