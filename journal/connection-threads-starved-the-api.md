# The connection threads starved the API's main thread

**Found by** the `sick-zone` scenario at the `stand-in` size on one machine. The healthy zones' p99 was 206, 351 and 137 ms in its three phases, against a promise of 200 ms.

**Trace.** Most seconds had a p99 of 50 to 110 ms. Each phase had one second with 340 to 730 ms, in which the 10,000 callers closed their connections. The scheduler's
statistics showed that the eight connection threads then used 1.1 cores, while the main thread ran for 0.26 s and waited for a processor for 0.54 s.

**Cause.** Handshakes and closes yield to established connections only within their thread. Nine busy threads of equal weight leave the main thread a ninth of the
process's share, and every call needs that thread. Also, a caller that closed with a TLS `close_notify` was not closed as background work.

**Fix.** The connection threads raise their niceness so that together they weigh about as much as the main thread. Backup workers have the lowest priority, so that they
stay below those threads. A `close_notify` is background work too.

With the API pinned, 1,000 calls/s to healthy zones, and 10,000 callers of a hung zone for 13 s (one run each, at load averages of 40 to 70, niceness set from outside):

| Niceness of eight threads | Healthy p99 on two cores | On one core | Callers answered on one core |
|---|---|---|---|
| 0 | 479 ms | 3,906 ms | 10,000 |
| 5 | 123 ms | 772 ms | 8,318 |
| 10 | 136 ms | 402 ms | 6,988 |

**Wrong guess.** Closes were thought to be handled, since an earlier experiment had one connection thread.

**Cost.** When processors are scarce, a flood of handshakes takes longer, and so does a new connection behind it.

**What remains.** The scenario still failed in one run with the fix, with 227, 340 and 272 ms, while other work was starting on the machine. A shortened run then measured where the calls wait.
The machine had no idle time in any phase. Without a sick zone or callers, the healthy zones' p99 was 74 ms, and beside a hung zone with its callers 129 ms. The API's main thread then waited for a processor 0.07 ms for each wakeup, and
the healthy zones' servers 1.1 ms. With the control plane on ten processors of its own, the p99 was 90 ms beside the hung zone and 324 ms beside the slow one, but also 504 ms without any sickness: creates waited for servers that had even less time.
With nothing else running, the scenario kept the promise in both later runs: with 79, 136 and 61 ms at ff4ca1d8, and with 19, 17 and 15 ms at b546c137.

**Tests.** `HttpTest.ConnectionThreadsTogetherHaveTheWeightOfTheHandlersThread` and `ClosingCallersTest`.
