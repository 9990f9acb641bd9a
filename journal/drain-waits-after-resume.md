# `server drain` kept waiting after `server resume`

**Found by** a tester of the operator's tools.

**Cause.** The wait counted replicas and never read the server's mode.

**Fix.** The waits of a drain and of maintenance end with an error once placement reports the server in service. While
placement does not answer, they go on.

**Cost.** One more call for each poll.

**Test.** `test_waiting_drain_ends_when_the_server_is_resumed`.
