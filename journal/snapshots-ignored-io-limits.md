# A snapshot's attachment ignored the volume's I/O limits

**Found by** a tester of the clients, who read 255 to 314 MiB/s from a snapshot under an operator's ceiling of 2 MiB/s.

**Cause.** Limits were applied to a session, and a snapshot's reader has none. Its client did not know them.

**Fix.** Each reply to a snapshot's request carries the volume's limits, and the client paces its requests with the limiter that segments already used.
The segments of a snapshot share one.

**Rejected.** Delaying the requests on the server. Both members serve a snapshot and neither sees all segments, so the sum would have no bound. The client
would also take the delay for a silent member after 1 s. Charging the volume's own limit would let a backup slow down the guest.

**Cost and limits.** A backup reads a snapshot, so it is now held to the volume's limits too. Each attachment has the whole limit, as a clone would.
The requests before the first reply are not delayed. An agent or server of an earlier release applies no limit.

**Tests.** `BlockClientTest.SnapshotFollowsTheLimitsInItsRepliesWithoutRepeatingARequest` and `test_limit_applies_to_the_reads_of_a_snapshot`.

## The fix stopped reads during an outage of the controller

**Found by** a tester of the fix. Without a controller, a reply then counted only if the other member had answered within 5 s. Its repetition waited for the limiter again, for longer
than that, so every reply was dropped. A request is now charged once, and a repetition does not wait.

**Test.** `BlockClientTest.LimitedSnapshotIsReadThroughAnOutageOfTheController`.
