# An outdated answer vouched for a deleted snapshot

**Found by** a tester of the clients, by reading the code, and then shown by a unit test. Both members are cut off from the controller, one regains it, and the snapshot is
deleted. The other member's replies were still used for up to 5 s.

**Cause.** A reply without a lease counted if the other member had answered any request without one in the last 5 s.

**Fix.** It counts only if the other member has answered the same request. The client passes the request on without closing the connection, and no time limit is involved.

**Cost.** While neither member has a lease, each read of a snapshot is served by both in turn, so it takes two round trips and twice the traffic.

**Test.** `BlockClientTest.AnswerFromBeforeARequestDoesNotVouchForIt`.
