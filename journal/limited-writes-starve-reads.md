# Writes starved the reads of a segmented volume with an I/O limit

A tester of the clients wrote above the limit to two segments. A read got no reply for 30 s, while 6,000 later writes completed.

**Cause.** Under the client's limit a segment sends one request in each turn, and its queue always chose a write.

**Fix.** The queue's three windows take turns. Sending in the order of arrival was rejected, because a read would wait behind the whole backlog of writes.

**Cost.** Under a limit, waiting reads now take turns that writes had.

**Test.** `IoQueueTest.ReadDoesNotWaitForAllQueuedWrites`.
