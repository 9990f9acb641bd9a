# A revert was refused for the space of a volume that no longer existed (partly fixed)

**Found by** a tester of the space pool. With four shards, a revert that fitted was refused 1.5 s after another volume was created and purged at once, in five of five attempts. A repetition after 6 s worked.

**Cause.** A shard's request to the pool ends when the shard sees that it has allocated the space, which it checked only every 50 ms. After a faster deletion, the request kept its space for 5 s.

**Fix.** The shard checks after each allocation. The tester's script then had one refusal in five attempts.

**What remains.** By reading, a request also stays for 5 s if its volume is purged while the replica still waits for the pool. That case has no test.

**Cost.** None.

**Test.** `SpacePoolTest.RequestOfAReplicaThatIsDeletedAtOnceKeepsNoSpace`.
