# A zone that was being rebuilt asked for an upgrade

**Found by** the simulator, in 2 of 125,000 seeds. After a loss of etcd without a backup, and before any server had reported, a create with segments failed for good with "finish the zone's upgrade".

**Cause.** Such a zone has feature level 1 until a server reports a higher one.

**Fix.** While servers may be missing, the call fails as unavailable and names them, as other calls do.

**Cost.** None.

**Test.** `FeatureLevelTest.RebuildWithoutReportsAsksForARetryAndNotForAnUpgrade`.
