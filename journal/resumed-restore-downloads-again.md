# A resumed restore of an incremental backup downloaded everything again

**Found by** a tester of the operator's tools. After one write to each pack, a restore that was interrupted while verifying downloaded all of its data again.

**Cause.** A pack had one checksum, of its whole content. It cannot show that the volume has the part that an incremental still uses.

**Fix.** A pack ends with a checksum of each block. A resumed restore reads only that trailer, and compares the volume's blocks with it. The trailer is a skippable
zstd frame of 8 bytes a block, which fits into the object size that 0.3.0 accepts. The format is therefore still 1.

**Rejected.** Trusting the ranges that the volume reports as written would skip the comparison with the backup. A checksum in the incremental's index would make it
read the data that it shares.

**Cost.** 0.2% of the uncompressed size in the store, and a second SHA-256 of each block in a create, a restore and a verification. Packs that 0.3.0 wrote have nothing to
compare with, so those that are partly used are still downloaded again.

**Tests.** `test_resumed_restore_of_an_incremental_downloads_nothing_that_the_volume_has`, `BackupTest.InterruptedRestoreChecksPartlyUsedPacksWithoutTheirData`
and `test_previous_release_verifies_a_new_backup`.
