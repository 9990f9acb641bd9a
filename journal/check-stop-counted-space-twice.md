# `server check-stop` permitted a stop after which a writer waited for space

**Found by** an independent reading of the runbooks. Two written volumes of 64 MiB had one possible target, with room for one of them. The check
expected a stall of 1 s. After the stop, one writer waited with `no_space` until the server returned, in three of three runs.

**Cause.** The forecast looked for each volume's target alone. Its only joint test added up the free space of all other servers, including
the source and its rack, and took the remainders of several disks for one space.

**Fix.** `assign_targets` in `stall_forecast.cc` gives each written pair a target, and takes its size from that target's pool. Pairs with a standby or another
copy go first, and one that loses its standby's server to others counts as a whole copy. The rest go by falling size, each to the most free space.
The queue takes the smallest first, but then makes room for a large volume by moves, so its order would refuse stops from which the zone recovers. The time of those moves is not forecast.

**Snapshots.** What they pin on a target already counts as used. The moving volume's own snapshots are left out on purpose: a re-mirror needs no space for them,
and a fetch that does not fit is dropped. A fetch that just fits can leave the target low on space, which the manual now says.

**Cost.** In six modeled zones at 92% full, with 6 to 170 servers, up to 40,000 volumes of log-normal sizes and 20% to 100% of them written, no server's stop
lacked a target, and as many servers as before had a stall over 30 s. At 40,000 volumes the check took at most 7 ms for a server and 21 ms for a rack of 17, on a busy machine.

**Tests.** `StopTargetTest`, of which three cases failed before. The other two, and `StallForecastTest.EveryServerOfAZoneThatIs92PercentFullHasTargets`, guard against false refusals.
