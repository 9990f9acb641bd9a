# A revert that only frees space was refused

**Found by** a tester of snapshots, with a volume of 40 MiB on servers of 64 MiB that had been filled after a nearly blank snapshot.

**Cause.** After a revert, the head's former rows counted as pinned until the background pass had freed them, and the revert needed room for that.

**Options not taken.** Freeing them within the revert takes a turn that grows with the volume. Trimming the head first is not atomic with the revert.

**Fix.** Rows that no image views count as free, like those of a deleted replica, and a write that finds no free row frees one. Replay does the same, because the choice depends only on durable state. Earlier logs replay unchanged: they never found the table full with such rows in it.

**Cost.** The first such write after a revert may search the lineage's rows. A deleted snapshot's space is now free at once.

**Tests.** `SnapshotTest.RevertOnAFullStoreReusesTheRowsThatOnlyTheHeadHad`, and `test_revert_of_a_trimmed_volume_needs_no_space` in `test_snapshot_refusals.py`.
