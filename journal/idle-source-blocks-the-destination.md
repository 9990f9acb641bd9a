# A migration's destination waited for a source that had no session

**Found by** a tester of the clients, in the fix that has the primary ask the source's agent before each read of the destination.

**How it showed.** The volume was healthy and the source's agent ran.

1. The source was an idle agent of release 0.2.0, and the primary had restarted. The destination's read had no reply after 40 s, and completed with the source's next request.
2. Both agents were new, the source had no session to a segment yet, and the controllers failed. The read waited for the whole outage.

**Cause.** The primary defers the peer's reads while the holder has no session. An idle agent of 0.2.0 never opens one. A later agent checks its
sessions every 4 to 8 s, but opened one only after a controller had said that the volume is available.

**Fix.**

1. The primary does not wait for a holder that may be of 0.2.0: the attachment has no agent id and no segments, and no client of it is known to
   have, or may have, a writer number. That alone would bring the wrong read back for a later agent with such an attachment, which has not
   written yet and is paused with an abandoned write. Without a number, none of that agent's writes has applied. So whenever it opens a session in a migration, it withdraws its
   writes if one is abandoned, and the NBD server submits those of the remaining clients again. `spec/barrier.pml` checks both halves with `LACKS_AGENT_ID`.
2. If no controller answers the session check within 1 s, the agent opens a session to the last known primary.

**Rejected.** A timeout for the primary's wait cannot tell an idle old agent from a paused new one. A probe in place of the bare `Open` would show an idle, unavailable volume as stalled.

**Cost and remaining waits.** A read can still wait for the source's next session check, up to 9 s after an attach or a change of the primary. It waits for a
controller if the source does not know the present primary, or is of 0.3.0. It waits for the source's next request if that agent is of 0.2.0, a later agent once wrote to the volume, and the
primary has restarted or moved since the attach, because the primary then does not know whose number it has.

That last wait is needed for safety. The number may be that of a paused later agent in the same attachment, whose abandoned writes would apply after the read.
A fix would store each writer number's attachment with the replica and send it to the mirror, which changes the disk format and the replication protocol. Any request of the source's guest
ends the wait, as does the agent's upgrade, which `volume explain` names. The expected failure is `test_destination_reads_from_an_idle_old_source_that_followed_a_new_agent`.

**Tests.** In `tests/integration/test_idle_sessions.py`: `test_destination_reads_from_an_idle_source_of_release_0_2_0`,
`test_destination_reads_without_a_controller_from_an_idle_source` and `test_abandoned_first_write_changes_no_block_that_the_destination_has_read`.
