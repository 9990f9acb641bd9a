# One volume's outage stopped the writes of a healthy volume

**Found by** a tester of the clients. With 64 reads waiting for segments whose servers were down, another volume of the same agent thread
had no reply for 120 s to a write into a segment that a resize had added.

**Cause.** A client makes at most 20 fruitless calls a second to the controller, and urgent queries had strict priority. The stalled segments repeated
theirs, so no other query was sent. The new segment's query had been queued in the background before its write arrived.

**Fix.** A request makes its segment's query urgent, and three of eight calls go to the lower priorities while they have queries.

**Cost.** Urgent queries then get 12.5 fruitless calls a second instead of 20.

**Test.** `BlockClientTest.StalledVolumesDoNotStarveTheQueriesOfAnIdleOne`.
