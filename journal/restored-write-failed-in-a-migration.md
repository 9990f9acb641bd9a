# A write that had waited through an agent's upgrade failed in a live migration

**Found by** a tester of the clients. Two connections had writes that waited for the handover, the agent was upgraded, and one client exited. The other's write got `EIO`.
The same happened to the first writes of a source that had attached under release 0.2.0.

**Cause.** The exit [withdraws all waiting writes](migration-fails-valid-writes.md), and the remaining connections submit theirs again. A restored request had no payload.

**Fix.** When it suspends a volume, the library says whether no part of the waiting writes has applied and a migration could withdraw them. The connection then
saves the payload with the request, and its successor can submit it again.

**Rejected.** Saving every write's payload: the successor cannot know whether its predecessor had sent a part of the write, which the other host may have overwritten since.
Taking the payload from the library's queue: it may have merged the departed client's data into it.

**Cost.** Such a write is copied once more during the upgrade's pause if it is unaligned, crosses segments or exceeds 1 MiB. An earlier release neither saves nor reads the payload.

**Tests.** `test_exit_of_a_client_fails_no_other_write_that_waits_for_the_handover` with two upgrades, and
`test_exit_of_a_client_fails_no_restored_write_of_a_source_that_attached_under_0_2_0`.
