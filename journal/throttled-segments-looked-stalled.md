# A throttled segmented volume was reported as stalled, and not as throttled

**Found by** a tester of the clients. Requests waited 8 s for the volume's limit, while `is_throttled` was false and the agent logged 530 stalls in 20 s.

**Cause.** The segments share their limit in the client. No server saw that wait, and the client counted a request that it had not sent as unanswered.
The same old start of the silence would have made a short silence of the primary a takeover at once.

**Fix.** A segment sums the time that its requests wait for their turn, and sends the sum with its next request. The server adds it to the volume's latency and throttled time.
While a segment waits for its turn and its primary is not suspect, only the requests that it has sent can be stalled. A segment with nothing that it could send takes no turn.

**Cost and limits.** Two clock reads for each turn. The sum counts as read or write latency by the kind of the request that carries it.

**Tests.** `BlockClientTest.WaitOfSegmentsForTheLimitIsReportedAndIsNoStall` and `test_throttled_segments.py`.
