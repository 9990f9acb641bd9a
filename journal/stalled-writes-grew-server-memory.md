# Stalled writes grew a server's memory without a bound

**Found by** a tester of the documented limits.

**How it showed.** Forty volumes lost their mirror while each had 8 MiB of writes outstanding. The primary's shard grew past 200 MiB, against a stated bound of about 100.

**Cause.** A session held the payload of every write until the pair could sequence it. Only each client's window bounded that, and a mass failure stalls all volumes at once.

**Fix.** The sessions of a node share 32 MiB for the writes of degraded volumes. Beyond that, the primary suspends a write, as it does for one that waits for snapshot space. The write keeps its position in the
queue without its payload, so placement and the relay still see a waiting writer. When it reaches the front, the client is told to send it again.

Pausing the connection, as for writes that are not durable yet, would also stop the reads and the healthy volumes that share it.

**Cost.** A suspended write crosses the network twice, and takes one more round trip after the recovery.

**What remains.** Clients of earlier releases do not accept a suspension. Writes that wait for a volume's own I/O limit are bounded only for each volume.

**Test.** `test_stalled_volumes_keep_a_shard_within_its_memory_bound`, which also reads every write back after the mirror's return.
