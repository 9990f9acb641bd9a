# One volume's outage stopped the writes of a healthy volume

**Found by** a tester of the clients. With 64 reads waiting for segments whose servers were down, another volume of the same agent thread
had no reply for 120 s to a write into a segment that a resize had added.

**Cause.** A client makes at most 20 fruitless calls a second to the controller, and urgent queries had strict priority. The stalled segments repeated
theirs, so no other query was sent. The new segment's query had been queued in the background before its write arrived.

**Fix.** A request makes its segment's query urgent. An urgent query whose predecessor brought no news has a lower priority than a first one.
A priority that has waited 250 ms goes first. Within a priority the volumes take turns, and a volume's segments share one turn.

**First attempt.** Giving three of eight calls to the lower priorities ended the starvation. But a new urgent query still queued behind one of every
stalled pair, and a share of the calls lets fruitless queries pace the fruitful ones, which are otherwise free.

**Cost.** While all four priorities have queries, each of the lower three takes up to 4 of the 20 fruitless calls a second.

**Tests.** In `BlockClientTest`: `StalledVolumesDoNotDelayTheFirstWriteToANewSegment`, `StalledVolumesDoNotStarveBackgroundOrRoutineQueries`,
`StalledVolumesDoNotStarveTheQueriesOfAnIdleOne` and `QueriesOfManySegmentsTakeOneTurnForTheirVolume`.
