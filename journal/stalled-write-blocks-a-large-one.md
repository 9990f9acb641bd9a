# With the agent's pool full, one stalled write held up the healthy segments

**Found by** a tester of the clients.

**How it showed.** Throttled volumes held the 512 MiB of an agent's thread. A segmented volume had one write of 4 KiB waiting in a degraded segment. A write of 8 MiB to a healthy
segment got no reply, and neither did a small write after it. Each write had its own connection.

**Cause.** A request was served in pieces only if its volume used no memory at all. The volume's later requests waited behind it, also those that fit.

**State.** The bug is open. A fix would split a request once its volume has borrowed nothing from the pool. The wait ends with the stalled write, or when the pool has room.

**Test.** The expected failure `StalledWriteIsExpectedToHoldUpALargeWrite` in `tests/unit/nbd/server_connection_test.cc`.
