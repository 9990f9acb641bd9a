# A scenario's control filled the zone with kept copies

The control of `placement-outage` injects `promote_incomplete_copy`. One run took 460 s, and the test's timeout is 900 s.

**Cause.** The injected bug makes the members differ. The comparison of members finds that, and each server then keeps its former
member as evidence. Those copies filled the zone, so the races waited for space, and so did the moves off overcommitted servers.

**A wrong guess.** Reads of conflicting blocks seemed to delay the final verification. The logs showed planned moves during that time.

**Fix.** The control runs 20 races, with `--races`. It must still fail both checks. The scenario without bugs still runs 100.

| Races requested | Races that overlapped | Time of the races, s | Volumes with different replicas |
|---|---|---|---|
| 100 | 49, 63, 52 | 131, 151, 235 | 24, 38, 28 |
| 20 | 20, 20, 20 | 4.0, 4.1, 4.2 | 49, 27, 39 |

Each figure is one run on a loaded machine.
