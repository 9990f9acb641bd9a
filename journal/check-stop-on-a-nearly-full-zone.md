# `server check-stop` can be wrong in both directions if few servers have room (open)

**Found by** a tester of the [fix that gave each written volume its own room](check-stop-counted-space-twice.md), on real processes with servers of 256 MiB.

1. The check permitted a stop. An idle volume of 60 MiB was copied after 4 s into the only 96 MiB, and a later write to a recently written volume of 64 MiB waited with `no_space`.
   This case is older than that fix.
2. The check permitted a stop with four written volumes. One of 34 MiB took the only target of one of 44 MiB, whose writer waited with `no_space`. Making room would have
   needed a chain of two moves, and the evacuator plans one.
3. The check refused a stop after which both writers resumed in 1 s. It gave the larger volume the only target of the smaller one. This is a regression of that fix.

**Cause.** `assign_targets` in `stall_forecast.cc` reserves room only for written pairs, and tries one assignment, by falling size. The queue does not follow that assignment.

**Failed attempt for case 1.** The forecast reserved room for every idle pair before the written pairs that have no prepared target. That corrected the answer in the case's unit test.
It was measured in modeled zones at 92% full, with 4,000 volumes of which 20% were written, and one server in each rack. With 6 or 12 servers it refused the stop of every server,
where the present check finds targets for all. With 30 servers it refused none for space. A small zone cannot hold all of a server's volumes elsewhere, although writers that wait at once
are copied first, so the change would have blocked its rolling restart. It was dropped.

**Not attempted for cases 2 and 3,** for lack of time. The rest is reasoning. Revising the assignment would end case 3, but permit more stops of the kind of case 2,
and a false permit is worse than a false refusal. For the same reason the earlier fix stays. An exact answer needs the queue and the forecast to share one assignment.

**Tests.** The three cases of `StopTargetTest` with `IsExpectedTo` in their names are strict expected failures. They check the forecast's answer for the tester's layouts, and do not run the recovery.
The manual states the limit, and recommends `server maintenance` or `server drain`, which move the written volumes before the stop.
