# Reads waited for the second copy after a hand-back

**Found by** a tester of the fix for [idle sources](idle-source-holds-destination-reads.md). The destination had written and was idle, the primary was killed, and a
hand-back followed within seconds. The source then could not read until the volume had two copies.

**Cause.** The mirror still had the destination recorded as a writer. Only that client could say that it had no write outstanding, and the hand-back had fenced it.

**Fix.** During a migration, the host that may write says so after 0.5 s without a write, and looks for a new primary every 250 ms.

**Cost.** The first write after such a pause waits for one more flush. If the primary dies within 0.5 s of a write and the hand-back overtakes the
failover, the reads still wait: nobody who may be asked knows whether the dead primary has a further write.

**Test.** `test_source_reads_after_a_hand_back_that_follows_the_death_of_the_primary` in `test_live_migration.py`.
