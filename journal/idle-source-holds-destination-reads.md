# An idle source kept a migration's destination from reading

A tester of the clients paused the primary under an idle source. The destination's reads then waited for a second copy. The same
happened when the primary was killed and the handover followed within 10 s.

**Cause.** A new primary holds other clients' reads until the recorded writer says that it has no write outstanding. An idle source said so
only after it had lost its session, and a session to a silent primary stays open. After a handover it could not say so at all, because it
had drawn a new writer id and might only read.

**Fix.** An idle volume that has written pings its primary every 4 to 8 s, and restores its session as soon as the connection is lost.
After a handover, its `Open` names its former id and last acknowledged sequence, and a lone primary that has that writer recorded clears it.
`NodeLink::check_delivery` was rejected for the ping: it resets a connection that is only busy.

**Cost.** One ping for each such volume every 4 to 8 s, unless its connection is being checked anyway.

**Test.** `test_destination_reads_after_the_primary_of_an_idle_source_falls_silent` in `test_live_migration.py`.
