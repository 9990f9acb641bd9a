# A cached copy that a clone pins counted as free space

**Found by** a tester of snapshots.

**How it showed.** A create returned 201 and the volume never got a replica. A re-mirror onto such a cached copy began again for ever, while another server was empty.

**Cause.** A node reported a cached copy's whole size as free, although its chunks were a clone's origin and stayed after an eviction. A target that ran out of space
in the middle of a copy answered that the copy was interrupted.

**Fix.** `Store::compute_releasable_bytes()` follows the clones, and is the only source for evictable and purgeable bytes. The target asks the pool and evicts, and then answers
`COPY_NO_SPACE`. A node repeats the creation of a missing replica every second.

**Cost.** Placement sees less free space on a server with such copies. The time to follow the clones was not measured.

**Tests.** `SpacePoolTest.ReleasableBytesLeaveOutWhatClonesPin`, `test_cached_copy_that_a_clone_pins_is_no_free_space`, and the test of a full target in `StandbySpaceTest`.
