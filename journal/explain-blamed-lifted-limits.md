# `volume explain` blamed I/O limits that were lifted

**Found by** a tester of the storage. Just after `set-limits` had removed all limits, the explanation said that they held the volume back, and advised that command.

**Cause.** The rates describe the last reporting interval, and the limits are the present ones.

**Fix.** The sentence needs a present limit.

**Cost.** None.

**Test.** `test_throttled_volume_is_explained_and_listed_among_the_busiest`.
