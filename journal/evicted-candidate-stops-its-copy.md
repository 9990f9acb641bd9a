# A copy never ended after its candidate was evicted

**Found by** the simulator's scale `aged_pools`, in 1 of its first 650 seeds. It was not reproduced on real processes.

**How it showed.** A re-mirror stayed active for ten minutes and sent nothing. Its target, a full disk, had not answered the first message.

**Cause.** A member that needs space may evict any incomplete candidate. The target forgot the copy without telling the source. A source that was waiting for a chunk list or for acknowledgements sent no further message that could have been refused.

**Fix.** The target reports the copy as interrupted when its replica is deleted, and the source begins again.

**Cost.** None.

**Test.** `StandbySpaceTest.CopyBeginsAgainIfItsCandidateIsEvictedBeforeTheFirstReply`, which fails without the fix.
