# An upgraded replica served no reader after its peer of 0.2.0 had failed

**Found by** a tester of the operator's tools. During an upgrade, the old server of a mixed pair died, and an attachment that had only read waited for the second copy.

**Cause.** A primary of 0.2.0 does not announce its writers, so the new primary could not rule out an earlier client's write on the dead one. Only a client
with an acknowledged write could end that doubt.

**Fix.** A pairing settles all writes so far, so the replica remembers the attachment in which it last paired. A client of 0.2.0 has no id and stands for its whole attachment. If that
is the same one, any write on the peer is its own, and it is served. Agents are upgraded last, so this covers the documented order.

**What remains.** Reads still wait for an agent of a later release that has not written, for an attachment that began after the last pairing, and after a restart of the survivor. In the first
two cases, the dead primary may hold an unanswered write of an earlier client.
That write would apply when the pair rejoins, and change a block that was read, so the wait is needed for safety. Only the dead primary could rule it out, and its release does not
tell its peer. The wait ends when that server returns or the volume has a new second copy. The expected failure is `test_upgraded_replica_serves_a_new_reader`.

**Cost.** None.

**Test.** `test_mixed_pairs.py`.
