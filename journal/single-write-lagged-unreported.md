# The lag of a single write was not reported

**Found by** a tester. A promoted standby differed in 68 blocks, at sequence number 16 of 17, although `volume explain` had shown it as current with no missing byte 2 s after the last write.

**Cause.** A stream looked for its own lag only when the next write arrived. After one write of 1 MiB to an idle volume, none did. The stream went on at the small grant of an idle volume, and placement
kept the last routine figures, which can be 5 s old. The standby was honest about its prefix: it listed sequence number 16, and part of write 17 is what a crash could have left. That run was not reproduced, so lag is
the explanation that fits, and not a proven one.

**Fix.** A timer checks the oldest queued write after 0.1 s, and reports the lag once. A check in each batch was rejected, because a stream without a rate or a window takes no batch.

| One write of 1 MiB to an idle volume, on a loaded machine | Before | After (five writes) |
|---|---|---|
| Until the standby is current again | 1 to 1.5 s | 0.21 to 0.47 s |
| Until `volume explain` shows `lagging` | With a routine report, or never | 0.12 to 0.14 s |

**Test.** `StandbyStreamTest.ReportsTheLagOfASingleWriteAtOnce`.
