# A nearly blank volume above half a server could not be cloned

**Found by** a tester of snapshots, in a zone with two empty servers.

**Cause.** A server that fetches a snapshot for future clones keeps it in a replica of its own, which reserved the snapshot's full size besides its data and the clone.

**Fix.** From feature level 3 that replica is unreserved. Its head is never written, and its snapshot's rows are pinned, so it occupies nobody's space.

**Wrong guess.** Marking it unreserved seemed to be all. But the store evicts an unreserved replica when it is full, and aborts if the server has none to evict. One with a snapshot therefore does not count as evictable, and gets its snapshot before it gives up its reservation.

**Test.** `test_large_blank_volume_is_cloned_onto_empty_servers` in `test_snapshot_refusals.py`.
