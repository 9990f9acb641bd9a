# A volume that was purged at once kept its reservation

**Found by** `test_creates_succeed_while_deleted_volumes_hold_the_spare_space`, which failed about once in 15 runs with four shards, and never with one.
A create waited for 5 s and got 503.

**Cause,** from the timing and the code. A report ends a reservation by naming the new member. With several shards a replica can wait for the pool's
space, and a volume that is deleted and purged meanwhile is never created. Its reservation then lasted 5 s, and the controller purges nothing for a reservation.

**Wrong guess.** That a repeated placement moved to another shard and left its first reservation behind. `placement` repeats its first answer.

**Fix.** A node also names each tombstone that it receives in its next report.

**Cost.** 16 bytes in one report for each purged replica.

**Test.** `NodeTest.TombstoneEndsTheReservationOfAReplicaThatWasNeverCreated`.
