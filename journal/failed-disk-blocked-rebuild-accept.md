# A failed disk of a running server blocked `rebuild accept`

**Found by** a tester of the operator's tools.

**How it showed.** After a restore of etcd, `rebuild accept` and every create asked to start or remove a server that was running without one of its disks.
`server remove --force` refused, because the server was running.

**Cause.** The rebuild waits for every node, and a removal applied only to a whole, stopped server.

**Fix.** A forced removal of a server with nodes that are up removes only those that are down. The refusal names that remedy, and the command says what it has done.

**Rejected.** Accepting without the disk would take its absence for proof. It may only be unmounted, and hold the latest config of a volume.

**Cost.** None.

**Tests.** `RebuildTest.ForcedRemovalOfARunningServerGivesUpOnlyItsFailedDisk`, `test_failed_disk_of_a_running_server_can_be_given_up`.
