# A rebuild chose a removed member as the primary

**Found by** the simulator, in seed 50318212 of a GCC build of 495e00cd, as `lost_write`.

**The trace.** The pair is (A, B). A fails with a write that only B has, and that is never acknowledged. B seals, copies to C, and the cutover to (B, C) commits. B loses power before it stores that config.
C becomes the primary, and a read returns the write. Then etcd and C's disk are lost. A and B both report (A, B), B as sealed, so the accepted rebuild commits that pair with A as the primary.

**Cause.** No surviving disk knows of the cutover, so the pair is right, and no acknowledged write is lost. But the rebuild ignored the seal when it kept the roles. A lacks a write that a read has returned, and was unusable only once it had met B.

**First fix.** A confirmed pair whose mirror alone is sealed gets that member as its primary. It costs nothing, because the rebuild starts a new epoch anyway.

**That was not enough.** A was still a proven member until it met B, so the audit would still have reported this trace. The first guess was that the audit is too strict, because the write was never acknowledged.
A test with the production daemons refuted that. If B is only cut off in that moment, A takes over, is copied, and a read returns the old content (`stale_read`). That takes the loss of etcd and of one disk, and partitions, so it is within the fault model.

**Second fix.** The rebuild lists the members that reported a seal in the config (`LiftedSeals`). A member that first stores such a config, and finds its peer there, becomes presumed, as after a restart.
It then needs a witness, which is normally its rejoin. `volume explain` and `BulkheadServerAwaited` already name that wait.

No existing rule covered the case, because A has not restarted, and nothing on its disk tells of B's seal. Two rules without a new field were rejected. A member could drop its proof in every rebuild, or whenever its record is unconfirmed.
Both would also take the proof from every survivor of a removed server, so that its cutover would lack a proof.

The model `spec/lost_cutover.pml` found a hole in the first draft, which replaced the list in each rebuild. If both members had sealed, and only one had stored the first rebuild's config, a second rebuild listed only the other. The list now accumulates.

**Cost.** If a sealed member fails between the rebuild and the rejoin, its volume waits for that server, its writer or an operator. The config keeps about 30 bytes. A server of 0.5.0 ignores the field, and behaves as before.

**What remains.** If B's data is lost as well, A serves without the write. Two of the volume's servers have then lost data, which is beyond the fault model.

**The audit.** It now requires only the acknowledged writes of such a reinstated member, and only until that member has a witness. The checks of reads are unchanged.

**Tests.** `RebuildTest.SealedMirrorWhoseCandidateIsLostBecomesThePrimary`, `RebuildTest.KeepsTheLiftedSealsOfAnEarlierRebuild`, and `LostCutoverTest`, which fails with the injected bug `trust_peer_of_lifted_seal`. The seed does not replay with either fix.
