# A revert was refused for the space of a volume that no longer existed

**Found by** a tester of the space pool. With four shards, a revert that fitted was refused 1.5 s after another volume was created and purged at once, in five of five attempts. A repetition after 6 s worked.

**Cause.** A shard's request to the pool ends when the shard sees that it has allocated the space, which it checked only every 50 ms. After a faster deletion, the request kept its space for 5 s.

**Fix.** The shard checks after each allocation. The tester's script then had one refusal in five attempts.

**Second cause.** A request also stayed for 5 s if its volume was purged while the replica still waited for the pool. So did that of a resize that was cancelled or purged while it waited. A unit test showed all three.

**Second fix.** The shard withdraws its requests when such a wait ends without an allocation, and renews those of its running reverts, as after [a refused revert](refused-revert-kept-its-space.md). The tester's script was not run again.

**Cost.** Another allocation that waits on the same shard has to ask again, which a create or resize does within 50 ms.

**Tests.** `SpacePoolTest.RequestOfAReplicaThatIsDeletedAtOnceKeepsNoSpace` and `AbandonedAllocationTest`.
