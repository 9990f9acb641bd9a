# Valid writes failed or stalled in a live migration

Testers of the clients and of leads from the code found three cases.

| How it showed | Cause | Fix |
|---|---|---|
| While two connections of the destination waited for the handover, one closed, and the other's write got `EIO` | The library withdraws all held writes, because it does not know which caller has gone | It marks the error as repeatable if the client never had the write access, and the NBD connection submits its write again |
| After `volume hand-back`, a new write got `EIO` on a source that had been renamed or had attached under 0.2.0 | The repeated attach call got 409, which the command took for success, so the agent missed the new attachment number | The command then calls the agent's `refresh`, which asks the zone with the attachment's own secret |
| A source's write waited for 30 s after a hand-back | A refusal of the write access arrived late, and started the long retry timer | A refusal counts only for its own attachment number |

For the first, keeping all held writes was rejected: the departed client's write would cause the handover, and change a block that the
source had read in the meantime. A write that was held across an upgrade of the agent needed [a fix of its own](restored-write-failed-in-a-migration.md).

**Cost.** `volume hand-back` can make one more call to the agent.

**Tests.** `test_exit_of_a_client_fails_no_other_write_that_waits_for_the_handover` and
`test_hand_back_reaches_a_renamed_source_that_has_missed_the_handover` in `test_live_migration.py`, and
`BlockClientTest.RefusalOfTheWriteAccessFromBeforeAHandBackDelaysNoWrite`.
