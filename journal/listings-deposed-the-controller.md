# A burst of snapshot listings deposed the controller

**Found by** a tester of the control plane.

**How it showed.** A tenant sent 128 listings of the snapshots of a volume with 1,024 segments at once. The leader lost its term, the API
sent the calls to the next leader, and another tenant's calls failed.

**Cause.** The controller ran every call as its frame arrived, so a burst was one turn of its loop. Each listing also copied the labels of
every segment twice, and its count of copies was quadratic in the snapshots.

**Fix.** `CallScheduler` pauses all calls for 1 ms after every 10 ms of them, and takes waiting calls from the tenants in turn. It measures
time instead of estimating cost, so it covers every kind of call. Later segments have no labels, and the count visits each segment once.

**Rejected.** Moving the listing to the API's narrow bulkhead would leave `show` and repeated changes, which also describe every segment.

**Cost.** A saturated controller spends up to a tenth of its time for calls in pauses.

**Test.** `CallSchedulerTest`.
