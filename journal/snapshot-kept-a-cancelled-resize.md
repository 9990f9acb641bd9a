# A snapshot kept the reservation of a cancelled resize

**Found by** a tester of snapshots. A clone of a 1 MiB volume was refused for lack of 600 MiB.

**Cause.** A snapshot has the size of its replica, which includes the reservation of a pending resize. Neither the replica nor a clone can be smaller than the snapshot.

**Fix.** The member shrinks its replica to the volume's size, cuts the snapshot, and grows the replica again, all in one turn. That needs no new log record.

**Cost.** None measured. Snapshots that exist keep their size.

**Test.** `test_clone_fits_after_a_cancelled_resize` in `test_snapshot_refusals.py`.
