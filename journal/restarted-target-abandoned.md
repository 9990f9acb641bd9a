# A target that restarted lost its copy

**Found by** a test of field procedures.

**How it showed.** A target was away for 1 s with 85% of a volume, and the writer then waited for a whole copy to another server.

**Cause.** Placement chose a new target at once, and never compared it with the old one again.

**Fix.** A degraded volume's copy changes to a server that lacks less than half of what remains, at most three times, because the missing bytes are an estimate.

**Rejected or failed.** Waiting for the old target would delay the writer whenever it does not return. A limit of one change failed the test, probably because the change was spent on the lost target before its silence was noticed.

**Cost.** The bytes that went to the second target meanwhile are wasted.

**Tests.** `RecoveryTest.TargetThatReturnsWithMostOfTheVolumeFinishesTheCopy`.
