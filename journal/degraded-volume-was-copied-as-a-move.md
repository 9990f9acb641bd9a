# A degraded volume was copied as a move, which its only target refused

**Found by** the simulator, in seed 50276397 of a GCC build of 495e00cd, as `unhealthy_volume`.

**How it showed.** A server that was being drained was lost. The only target kept a former member of the volume, and refused every copy, so the volume stayed degraded.

**Cause.** We first suspected the old disks of that run, and the former member's history. A debugger showed that `decide_retention` was called without `is_remirror`: the task still had the drain's move, so each grant had the purpose `MOVE`,
although the status said `remirror`. A former member yields to a move only when both members have answered, and one was gone. Such a copy also had a move's pace and its need for the snapshots' space.

**Fix.** A degraded volume's copy is a move only if it was already granted as one, which a move that has sealed needs. Any later attempt is a re-mirror.

**Test.** `SharedRackTest.RefusedMoveOfALostMemberIsRepeatedAsARemirror`. The seed does not replay with the fix.
