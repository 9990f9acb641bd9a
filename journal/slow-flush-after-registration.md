# A slow flush after a registration counted as silence

**Found by** a tester of the core.

**How it showed.** A restart of the controllers declared servers with saturated disks down, and 18 volumes failed over.

**Cause.** A node sends its first heartbeat only when its new incarnation is durable, and the controller counted the silence from its answer to the registration.

**Fix.** Until then the node sends an empty query every 250 ms, which the controller counts as a sign of life. It earns no lease. The node stops once its disk counts as slow.

**Cost.** A disk that hangs during a registration is failed over about 3 s later than before. A controller of an earlier release ignores the queries.

**Tests.** `OperationTest.SlowFlushAfterARegistrationCausesNoFailover` and `SlowDiskTest.RegistrationIsKeptAliveUntilTheDiskCountsAsHung`.
