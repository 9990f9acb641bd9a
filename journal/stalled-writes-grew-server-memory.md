# Stalled writes grew a server's memory without a bound

**Found by** a tester of the documented limits.

**How it showed.** Forty volumes lost their mirror while each had 8 MiB of writes outstanding. The primary's shard grew past 200 MiB, against a stated bound of about 100.

**Cause.** A session held the payload of every write until the pair could sequence it. Only each client's window bounded that, and a mass failure stalls all volumes at once.

**Fix.** The sessions of a node share 32 MiB for the writes of degraded volumes. Beyond that, the primary suspends a write, as it does for one that waits for snapshot space. The write keeps its position in the
queue without its payload, so placement and the relay still see a waiting writer. When it reaches the front, the client is told to send it again.

Pausing the connection, as for writes that are not durable yet, would also stop the reads and the healthy volumes that share it.

Writes that wait for their volume's I/O limits share the same 32 MiB. Beyond that, the primary drops the payload, charges the limits when the write's turn comes, and
lets the repetition pass without a second charge. Such a write stays in the client's window: a suspension would let the client's whole backlog queue up ahead of a read.
Pacing in the client was rejected, because a backlog that has once formed on the server would stay.

**Cost.** A write whose payload is dropped crosses the network twice, and takes one more round trip.

**What remains.** Clients of earlier releases do not accept a suspension. An expected failure in `known_issues/test_mixed_releases.py` shows it.

**Tests.** The two in `test_stalled_writes.py`, which also read every write back. Without the fix, 40 throttled volumes added 282 MiB.
