# A large NBD request on a healthy volume waited for stalled volumes

The [design of the agent's memory](departed-writers.md#memory) recorded it: once stalled volumes hold a thread's pool, a request above a
volume's own 4 MiB waits for as long as they do. Nine stalled reads of 60 MiB reproduce it.

**Cause.** A request reserved its whole size before it began.

**Fix.** A request that still waits at the next check of its connection, within 100 ms, while its volume holds no memory of that kind, is served in pieces of 1 MiB,
one at a time. A write is answered after its last piece, with the first error of any. A read is answered with one chunk for each piece. An upgrade passes on the pending piece, under
a format name that an earlier agent refuses, because that agent would take the piece for a whole request.

A larger pool, or a reserve for volumes that look healthy, was rejected: a volume can stall just after it has taken any reserve.

**Cost.** Such a request takes one round trip for each MiB, and its connection serves no other request meanwhile.

**Reads with a single reply.** The first fix left out a read without structured replies, or with the flag that forbids fragments. Its one header states success before the
data, so a bad block in a later piece could be reported only by closing the connection. Such a read now has two passes within the same 4 MiB. The first reads
each piece and discards it, and any error fails only that request. The second follows the header. An error that arises between them closes the connection, as the
NBD protocol prescribes. The read takes twice the time and counts twice against I/O limits, but only while the pool is full.

A first version treated the last piece as an ordinary request, as for other split requests. The reply to a following flush could then have landed inside the read's data,
so the connection now starts nothing else until that data is complete.

**Tests.** `FullPoolTest`, `FullPoolUpgradeTest` and `test_agent_memory.py`.

## The resulting rules

A request counts against these limits from its header until its reply has been sent. A write that the
agent has taken counts until it completes, even if its connection has closed. At a limit, the agent
stops reading from the connection. Besides its data, a request counts with 1 KiB for each MiB of its
range, up to 1 MiB.

Half of a thread's 512 MiB is kept for volumes that have no other request of the same kind in
progress. However many volumes are stalled, another one can always use its own 4 MiB. If a larger request
does not fit, it is served in pieces of 1 MiB, one at a time, also while earlier writes of its connection are stalled.
Smaller requests of other connections do not wait for it, unless stalled requests leave no room for a piece.

A read that must have a single reply first waits for the earlier reads of its connection. With `NBD_CMD_FLAG_DF`, the data after a failed piece
is zeros, and an error follows it. Without structured replies, as from the kernel's client, the range is read twice: once to find any error, and once
to send the data. If only the second pass fails, the agent closes the connection, because the reply has already stated success.
