# One tenant took all of a zone's slots in the API

**Found by** an independent tester. A tenant repeated a pending snapshot's create on 200 connections, and 59 of another tenant's 68 attaches and detaches failed.

**Cause.** Tenants took turns only in the queue. One tenant's started calls held every slot, and their latency cut the limit for all. Its timeouts could also open the circuit for all.

**Fix.** A tenant starts a call only while it has fewer in flight than there are free slots. So the first takes at most half, and a second at most half of the rest.
Its calls count for at most half of the limit, because the limit can fall below what it already holds. A circuit that only one tenant's calls have opened rejects only that tenant.

A further tester divided the same calls among 50 tenants, whose latency still cut the limit to 8. A reply of `pending` therefore no longer lowers it.
More tenants than slots can still hold them all.

Lending the other half while nobody waits does not work: a started call cannot be preempted, and may take 10 s.

**Cost.** A single tenant has half as many calls in flight: 64 at first, and at most 256.

**Tests.** `BulkheadTest.SlowCallsOfOneTenantLeaveSlotsToTheOthers` and `BulkheadTest.FailuresOfOneTenantOpenTheCircuitForNoOther`.
