# A rebuild chose a removed member as the primary

**Found by** the simulator, in seed 50318212 of a GCC build of 495e00cd, as `lost_write`.

**The trace.** The pair is (A, B). A fails with a write that only B has, and that is never acknowledged. B seals, copies to C, and the cutover to (B, C) commits. B loses power before it stores that config.
C becomes the primary, and a read returns the write. Then etcd and C's disk are lost. A and B both report (A, B), B as sealed, so the accepted rebuild commits that pair with A as the primary.

**Cause.** No surviving disk knows of the cutover, so the pair is right, and no acknowledged write is lost. But the rebuild ignored the seal when it kept the roles. A lacks a write that a read has returned, and was unusable only once it had met B.

**Fix.** A confirmed pair whose mirror alone is sealed gets that member as its primary. It costs nothing, because the rebuild starts a new epoch anyway.

**What remains.** A is still a member until it meets B, which must be up for the acceptance. If B is lost as well in that moment, A may serve without the unacknowledged write. The simulator's audit reads both members' disks,
so it would still report this trace. The seed does not replay with the fix, because every change of the controller changes the draws.

**Test.** `RebuildTest.SealedMirrorWhoseCandidateIsLostBecomesThePrimary`.
