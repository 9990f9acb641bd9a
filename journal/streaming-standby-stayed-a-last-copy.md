# A streaming standby stayed its volume's "last copy"

**Found by** the simulator, as `leaked_space` in 2 of 3,100 seeds, both with a restore of etcd. Three further seeds had the same cause, two of them without a restore.

**Cause.** A controller that had not yet heard from a volume's members called it unavailable, and told its standby. A server repeats that query only for copies without a source, and this standby's stream never ended.
It therefore counted as a last copy for good, which is not evicted, and whose space is reported as reserved.

**Wrong guess.** The seeds appeared together with the [comparison of replicas](replicas-were-never-compared.md), which had only changed their timing.

**Fix.** A server also repeats the query for a standby with a source, every 2 s for as long as the last answer is "unavailable".

**Test.** `LastCopyTest.StreamingStandbyAsksAgainWhetherItsVolumeIsUnavailable`.
