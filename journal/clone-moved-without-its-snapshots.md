# A drain moved a clone to a server without room for its snapshots

**Found by** a tester of snapshots. The snapshot stayed degraded on the new member.

**Cause.** A move asks its target for the bytes that the source's snapshots pin. A clone's snapshot reads unchanged chunks from the origin, which pins nothing for the clone, but a copy has no origin.

**Fix.** The figure includes the origin's chunks that the head has replaced since its oldest snapshot, at most the origin's data.

**Cost.** It is an upper bound: it also counts chunks that were blank in the origin, so a move can wait although it would just fit.

**Test.** `test_drain_keeps_the_snapshot_of_a_clone_healthy` in `test_snapshot_refusals.py`.
