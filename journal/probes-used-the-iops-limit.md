# Idle probes used up a segmented volume's IOPS limit

**Found by** a tester of the fix for [idle segments](idle-segment-misses-moves.md), which caused it. After an agent's upgrade, a guest with 1,024 segments and a limit of
100 IOPS waited for 7 to 9 s.

**Cause.** The client probes every segment, and charged each probe to the volume's limit.

**Fix.** The client's own probes are not charged, like its claims and snapshot markers. Each server still applies the limit to its pair.

**Cost.** None.

**Test.** `test_idle_probes_take_nothing_from_the_iops_limit`.
