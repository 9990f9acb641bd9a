# With the agent's pool full, one stalled write held up the healthy segments

**Found by** a tester of the clients.

**How it showed.** Throttled volumes held the 512 MiB of an agent's thread. A segmented volume had one write of 4 KiB waiting in a degraded segment. A write of 8 MiB to a healthy
segment got no reply, and neither did a small write after it. Each write had its own connection.

**Cause.** A request was served in pieces only if its volume used no memory at all. The volume's later requests waited behind it, also those that fit.

**Fix.** A request is served in pieces once its volume has borrowed nothing from the pool. A request that fits in the volume's own 4 MiB passes waiting requests of over 4 MiB.
It borrows nothing, so it cannot keep them from being split.

**Cost.** While over half of the pool is in use, a large request is more often served in pieces, which is slower.

**What remains.** A large request is not split while its own connection has an unanswered one, so it and the later requests of that connection wait for the stalled request or for the pool.
A connection takes every completion for that of its piece, and so does the state that an agent passes to its successor. No fix was attempted. For a read with a single reply,
the protocol also forbids another reply between the pieces.
If stalled writes hold over 3 MiB of the volume's guarantee, a piece does not fit either, and small requests of other connections queue behind it.

**Tests.** `StalledWriteOfAnotherConnectionHoldsUpNoLargeWrite` in `tests/unit/nbd/volume_server_test.cc`, and `RequestThatWaitsForThePoolLeavesTheGuaranteeToOthersInOrder` in
`request_memory_test.cc`. The expected failure is `StalledWriteIsExpectedToHoldUpALargeWrite` in `server_connection_test.cc`.
