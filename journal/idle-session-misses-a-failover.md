# An idle session stayed with a deposed primary

**Found by** a tester of the clients, after the fix for [a source that had no session](idle-source-blocks-the-destination.md).

**How it showed.** A primary was paused, and the volume became healthy again without it. In a later live migration, the destination's read had no reply after 40 s.
The source's agent had read that pair, but had not written to it since it started.

**Cause.** The new primary holds the destination's reads until the source has a session there. The agent's check of an idle session pinged the primary only if the session had
written. A session that had only read stayed open for as long as its connection did. A deposed primary that is cut off from the zone but answers pings kept any idle session.

**State.** The bug is open. A fix would ping the primary at every check, and now and then ask the controller for a later epoch. Any request of the source's guest to that pair ends the wait.

**Test.** The expected failure `test_destination_reads_after_the_primary_of_an_idle_source_fell_silent`.
