# One waiting write blocked requests that needed no space

**Found by** the check of recorded requests, and a tester of snapshots.

**How it showed.** A trim that was too large for the unreserved space stalled 4 KiB writes, and other tenants' snapshots were refused. 8 MiB of waiting writes stalled all writes of their volume.

**Cause.** A session checked only its first waiting write again. A refusal by the mirror stopped all requests for 100 ms, after which the trim asked first. The refused size became the node's
threshold for snapshots. Waiting writes kept their part of the client's window.

**Fix.** A session checks all waiting writes after each grant or retry. After a refusal, the primary still asks for smaller sizes. The refused size only makes the node ask for a move.

Beyond the first 4 MiB or 256 waiting writes, the primary drops a write's payload and tells the client, which then takes it out of its window. Once the write fits, the primary asks for it again.

**Rejected.** Refusing such a write, and letting the client repeat it on a timer. It would send up to 64 MiB again at every interval of a wait that may last for hours.

**Cost and limits.** A suspended write crosses the network twice. The agent still holds its payload, so 64 MiB of waiting writes stall their NBD connection. A client of an earlier release keeps the old behavior.

**Tests.** `test_waiting_trim_delays_no_small_write_and_refuses_no_snapshot` and `test_waiting_writes_leave_the_window_to_a_write_that_needs_no_space`.
