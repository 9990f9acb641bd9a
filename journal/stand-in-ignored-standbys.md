# The controller's stand-in ignored the standbys

An independent tester found two ways in which a writer waited for a full copy during an outage of placement, beside a complete standby: 9 to 37 s for 64 MiB at 8 MiB/s, against 0.02 s.
The scenario and the process test of that outage ran with standbys off, and the simulator's outage lasts at most 12 s.

## Causes

Servers sent the stand-in no inventory, so that its work would follow the waiting writers. Three things depended on it.

1. The stand-in planned no standby, so its first grants ended every stream. After 15 s a standby became a cached copy, and only the inventory lists those.
2. Even a known standby would have lacked every write of the outage.
3. A server is impaired when most of its links have failed, and the number of links came from the inventory. Without one, three failed links sufficed, so cutting off 3 of 18 servers made all others impaired. An impaired holder was never chosen.

## Fix

- The stand-in gets an inventory of the cached and kept copies, and of the members that have been written since its session began. The ordinary standby planner then continues their streams.
  It starts no new standby and no move, because it does not know what else a disk holds (`Policy::is_stand_in`). A controller of 0.5.0 would plan both, so the members are listed from feature level 5.
- Reports to the stand-in state the number of replication links.
- An impaired holder that the source can reach is used if the alternative is another impaired server or none.
- A report that removes a candidate also lists the cached copy that it has become. That used to take up to 3 s more, in which placement too knew of no copy.
- A new leader ranks a degraded pair again when it hears of its cached copy, as it did for a candidate.

| Option | Why not |
|---|---|
| Keep an abandoned standby a candidate | It would still fall behind, and placement would have to evict every standby that a move leaves |
| Send the whole inventory | The controller would carry all of placement's load, which is 0.8 cores with 6,000 servers, on the thread that detects failures |
| Count all links, also for placement | Links to idle standbys notice a cut late, so a server that is cut off would be recognized later |
| Prefer an impaired holder to any full copy | A source probes one impaired target at a time, for 1.5 s each, and most such holders are really cut off |

## Cost

During an outage, the controller holds an entry for each cached copy and plans the standbys of the written volumes. The streams pause for about 10 s after placement has stopped, as they do for a new leader.

## Tests

`PlacementOutageTest` runs the production daemons through an outage of 60 s. `ZoneMapTest.NodeWithoutAnInventoryIsJudgedByItsReportedPeerCount`, `NodeHealthTest.ImpairedHolderThatTheSourceReachesIsUsedIfNoNodeHasSpace`,
`ReportStreamTest.StandbyThatBecomesACachedCopyIsNeverUnknown` and `StreamingStandbyTest.StandInStartsNoStandbyAndNoMove` cover the parts. Each failed without its fix.
