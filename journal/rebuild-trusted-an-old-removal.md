# A rebuild took a removal in the backup for the operator's decision

**Found by** a tester of the operator's tools.

**How it showed.** A server was removed before the etcd backup, and joined again after it. After the restore, a former member of one of its volumes reported first.
The volume was copied from that outdated replica and returned old data, before `rebuild accept`. The true members became kept copies.

**Cause.** The rebuild did not wait for a node that the backup listed as removed, and a removed member confirmed its peer's replica at once.

**Fix.** A removal confirms nothing before `rebuild accept`. A reported config that makes a node a member, where the backup's record does not, also voids that
node's removal in the backup, so `rebuild accept` waits for it. A resumed rebuild keeps all removals, because those are the operator's answer to this one.

**Cost.** A server that was removed again after the backup has to be removed once more.

**Test.** `RebuildTest.WaitsForAServerThatHasRejoinedSinceItsRemovalInTheBackup`.
