# An idle session stayed with a deposed primary

**Found by** a tester of the clients, after the fix for [a source that had no session](idle-source-blocks-the-destination.md).

**How it showed.** A primary was paused, and the volume became healthy again without it. In a later live migration, the destination's read had no reply after 40 s.
The source's agent had read that pair, but had not written to it since it started.

**Cause.** The new primary holds the destination's reads until the source has a session there. The agent's check of an idle session pinged the primary only if the session had
written. A session that had only read stayed open for as long as its connection did. A deposed primary that is cut off from the zone but answers pings kept any idle session.

**Fix.** Every check pings the primary. After eight checks without a request, the session also asks the controller, and takes the reply only if it has a later epoch.

**A regression.** The next tester found that 1,024 idle segments kept the query budget empty. With 32 handovers at once, a first write then took up to 1.84 s instead of 0.016 s.
Routine queries now leave half of the burst to the others (`RoutineQueriesLeaveABurstToUrgentOnes`).

**Rejected.** A periodic request to the primary would show an idle, unavailable volume as stalled.

**Cost.** All sessions of a connection share at most one ping in 75 ms. An idle pair sends one query every 32 to 64 s, at the lowest priority and within the client's
budget of 20 fruitless queries per second. The session leaves a silent primary within two checks, or 17 s, and one that answers pings within nine, or 73 s. A client with
more than about 1,000 idle pairs takes longer in the second case, because of that budget.

**Tests.** In `tests/unit/client/block_client_test.cc`: `IdleVolumeThatHasOnlyReadLeavesASilentPrimary` and `IdleVolumeLeavesADeposedPrimaryThatAnswersPings`.
`IdleVolumesShareAPingAndRarelyAskTheController` bounds the cost.
`test_destination_reads_after_the_primary_of_an_idle_source_fell_silent` runs the case on a cluster.
