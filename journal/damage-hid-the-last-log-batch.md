# Damage across two log batches lost the second without a trace

**Found by** reading the recovery of a damaged last batch, in order to [narrow it](flipped-bit-unverifies-every-replica.md). A unit test confirmed it. It was not reproduced as a wrong read on the real programs, where
a replica that has restarted also needs a witness.

**How it showed.** Two batches held acknowledged writes to two replicas. After a power loss, garbage covered the first batch's data block and the second batch's first block. The store opened, reported a loss for the first
replica only, and returned the second replica's older content.

**Cause.** Recovery took the first invalid batch for the last one unless it saw a later header, a later trailer or an unreadable block. Readable garbage leaves none of them.

**Fix.** Recovery now wants positive evidence: the sector in which the next batch would begin must still have the checksum that the damaged batch recorded for it. The sector table already had that checksum, and the
trailer now has it too, with the sector's offset. Otherwise all replicas are affected. A batch of format 2 has neither, and keeps the earlier rule.

**Cost.** Damage that runs past the end of the last batch now makes all replicas of the shard unverified. An unreadable block elsewhere in the log no longer does.

**Test.** `LogDamageTest.NoDamagedRangeOfTheLastTwoBatchesLosesAWriteSilently` tries every range at a step of 1 KiB.
