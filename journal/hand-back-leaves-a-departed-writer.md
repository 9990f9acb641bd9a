# Reads waited for the second copy after a hand-back

**Found by** a tester of the fix for [idle sources](idle-source-holds-destination-reads.md). The destination had written and was idle, the primary was killed, and a
hand-back followed within seconds. The source then could not read until the volume had two copies.

**Cause.** The mirror still had the destination recorded as a writer. Only that client could say that it had no write outstanding, and the hand-back had fenced it.

**Fix.** After the handover and until the migration ends, the primary clears the recorded writer on both members whenever it has no write of that client.
The first attempt had the client settle after 0.5 s without a write. The tester's script kills the primary at once, and still failed. That part
remains, for a source that is detached by force.

**Cost.** During that time, a write that follows an idle moment waits for one more flush on both members.

**Test.** `test_source_reads_after_a_hand_back_that_follows_the_death_of_the_primary` in `test_live_migration.py`.
