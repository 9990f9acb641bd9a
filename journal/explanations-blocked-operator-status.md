# One tenant's explanations failed the operator's status calls

**Found by** a tester of the control plane.

**How it showed.** While a tenant asked for a volume's explanation on 16 connections, the operator's recovery status and stop forecasts,
and another tenant's `max-volume-size`, were refused.

**Cause.** Placement had one token bucket for the status requests of all callers.

**Fix.** The API names the tenant. The operator and the controller have one rate, and the active tenants have equal parts of another
(`StatusLimiter`). Queueing instead of refusing would have held the few slots of the API's bulkhead.

**Cost.** Status requests may take twice as much of placement's time. Through an API of an earlier release, all still share one rate.

**Tests.** `StatusLimiterTest`, and `PlacementServiceTest.StatusRequestsOfOneTenantRefuseNoOtherCaller`.
