# One slow server counted as a slow zone

**Found by** a tester of the core.

**How it showed.** After `server remove`, a server with two shards and a full disk was never evacuated.

**Cause.** The limit on slow servers was the zone's nodes divided by all server names ever seen, and was compared with a count of nodes. A server with more nodes than that average exceeded it alone.

**Fix.** Both sides of the comparison count distinct servers that are registered or reporting.

**Cost.** None.

**Tests.** `ZoneMapTest.OneServerIsSlowHoweverManyNodesItHas`.
