# An old disk undid a completed revert

**Found by** a tester of the [witnesses](old-disk-serves-without-a-witness.md).

**How it showed.** A zone lost power just after a revert. One member returned with a disk from between the detach and the revert, and its
peer returned late. The volume was `healthy`, returned the content that the revert had replaced, and was copied with proof, so the true member kept nothing.

**Cause.** A stored detach was a witness while the attachment number was unchanged. A revert changes a detached volume without raising that number. A replica
dropped the witness when it saw a pending revert, but the old disk had forgotten that config, and the controller's no longer showed the revert.

**Fix.** A replica drops its stored detach whenever a config brings another `change_count`, which counts every call on the volume. A proven replica stores it again at once.

Raising the attachment number at each revert would be narrower, but that number also decides which repeated calls are outdated and which attachments a rebuild ends.
Naming the last revert in the config would need a new field, which the controllers of earlier releases drop. The config's version would be too wide, because every failover raises it.

**Cost.** A server that was down during any call on a detached volume, such as a rename, needs another witness for it.

**Tests.** `WitnessTest.StoredDetachIsAWitnessUnlessTheDiskHasMissedACall`, and `test_stored_detach_is_no_witness_after_a_revert` on real processes.
