# The agent overwrote the firmware's memory

**Found by** an independent tester. With SeaBIOS and a `queue-size` of 256 or more, a guest reset without end.

**Cause.** The agent lists the requests in flight in the used ring, and stored the end of that list in the event index after the ring. A driver that does not negotiate
the event index need not allocate that field. SeaBIOS has its ring's size there.

**Fix.** Without that feature, the agent neither reads nor writes the field, and keeps the list's length in the upper bits of the ring's flags. One store changes the
flags and the used index together, so a crash at any instruction still loses and repeats no request. A mark inside the entries would not do that: an entry must have
its final content before the index moves. Relying on the in-flight table alone would repeat answered requests in a guest that leaves a dead agent.

**Cost.** Between 0.5.0 and this release, a guest whose driver has no event index must not migrate while the source's agent is down, because the two keep the length in different fields.

**Tests.** `SplitRingTest.MemoryAfterTheRingIsNotTouchedWithoutTheEventIndex` fails without the fix. The test of a crash at each instruction now runs with and without the event index.
