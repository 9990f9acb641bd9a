# A restart lost the pin credits of a thin disk, and the server then aborted

**Found by** two independent testers. A mirror on a full thin disk crashed with writes over snapshot data in flight, and its pair never rejoined. Once an operator had freed some space, the server aborted in another volume's write.

**Cause.** A server restored its pin credits within the free provisioned space, before it had learned that the limit did not apply. On a disk whose sizes exceed its capacity, that is 0.
The ledger still listed the whole credit, and paid for it from the store's common total. The catch-up thus took the bytes of another member, whose primary trusts its credit and checks nothing.

**Fix.** A credit is restored within the free physical space, and the ledger lists only what the store holds. The logged count is the highest that the credit has had, so the disk may have less.
The rest is then remembered, is requested from the pool, and receives free space before any other allocation, until the member pairs again.

Claiming the credits in the pool's first quotas was rejected: the store would have to read the replicas' records.

**Cost.** Until a restarted member pairs again, up to 32 MiB that it may not need is unavailable to the other members of a full disk.

**Tests.** `PinCreditTest.RestartedMirrorRestoresItsCreditOnADiskThatIsProvisionedBeyondItsCapacity` and `PinCreditTest.RestoredCreditThatTheDiskLacksTakesNoOtherMembersSpace`.
