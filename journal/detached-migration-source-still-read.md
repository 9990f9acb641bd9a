# The source of a migration still read after its forced detach

**Found by** an independent tester, who cut the primary from the controllers, detached the source, and cut the mirror too before a failover reached it.

**How it showed.** The detach succeeded, and the source read each later write of the destination for as long as the partition lasted.

**Cause.** A fence completed once one member had stored it. That relies on the mirror's refusal to prove a read of an ended attachment, but the mirror compares only attachment numbers, and the removal of a migration's peer keeps the number.

**Fix.** While the volume stays attached, a fence completes only once the record's primary has stored it or has stopped. If the primary is cut off, the failover makes the mirror the primary, and its new epoch ends the proofs.
This covers a detach of either host and a hand-back before the handover, and changes no message.

**Rejected.** A `change_count` in the mirror's proofs would unpair the members at every label or snapshot that the mirror hears of first.

**Cost.** With a silent primary, a step of a migration waits for the failover, which follows the expiry of the lease for which it waited before. It stays `pending` while no failover is possible.

**Tests.** `OperationTest.RemovalOfAMigrationPeerIsPendingUntilAPrimaryHasStoredIt`, and `spec/fence.pml`, whose variant `FENCE_ON_ANY_MEMBER` is the old rule.
