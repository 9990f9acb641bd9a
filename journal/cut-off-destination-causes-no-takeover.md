# A migration's destination that was cut off from the primary could not read

**Found by** a tester of the clients. The destination's reads hung while the volume was `healthy`, although it reached the mirror.

**Cause.** A mirror proposed a takeover only for the host that may write.

**Fix.** It does so for either host. An idle source follows the new primary within 250 ms, because the destination's reads need its session.

**Cost.** A destination's network fault can pause the source's writes for one takeover. If each host reaches only another member, the
destination's takeovers back off, and it still cannot read.

**Test.** `test_partitioned_destination.py`.
