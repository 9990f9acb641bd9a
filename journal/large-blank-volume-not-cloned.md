# A nearly blank volume above half a server could not be cloned

**Found by** a tester of snapshots, in a zone with two empty servers.

**Cause.** A server that fetches a snapshot for future clones keeps it in a replica of its own, which reserved the snapshot's full size besides its data and the clone.

**Fix.** From feature level 3 that replica is unreserved. Its head is never written, and its snapshot's rows are pinned, so it occupies nobody's space.

**Wrong guess.** Marking it unreserved seemed to be all. But the store evicts an unreserved replica when it is full, and aborts if the server has none to evict. One with a snapshot therefore does not count as evictable, and gets its snapshot before it gives up its reservation.

**A bug in the first fix.** The store let any replica with snapshots and a blank head give up its reservation. The simulator found in one of 2,500 seeds that a former member which becomes a standby looks the same, and its first copied block then aborted the server. A staged origin is now told apart by the sequence number 0 of its snapshot.

**Cost.** The fix needs feature level 3.

**Tests.** `UnreservedReplicaTest.OnlyAnOriginIsUnreservedWithASnapshot`, and `test_large_blank_volume_is_cloned_onto_empty_servers` in `test_snapshot_refusals.py`.
