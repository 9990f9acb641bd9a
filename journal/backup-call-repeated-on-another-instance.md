# A backup call that was repeated on another instance had a second effect

**Found by** a tester of the control plane. With one `Idempotency-Key`, a create on a second API instance made a second backup, and a restore
that had succeeded was reported as failed. The command line met the same when an instance stopped just after its job had finished.

**Cause.** Only the instance's memory knew the key. The command line also drew a new key when it started a job again.

**Fix.** The worker gets a hash of the caller, the key and the parameters.

- A create writes an empty object `requests/SUFFIX.HASH` before its backup is planned, and then looks for another one with the same hash. It withdraws
  if there is one, and continues that backup. The hash includes the snapshot's content id, so a key that is reused for a later snapshot never returns older data.
- A restore uses the hash as the key of `complete-restore`, which the volume remembers. A repetition that finds the volume complete sends that call again, and it
  succeeds only if the key is remembered.
- The command line keeps one key for all starts of a job.

A reader of the code also saw that one tenant's failed jobs displaced the results of all others from the 1,000 that an instance keeps. The tenant with the
most results now loses one.

A tester of the fix ran one restore on two instances at once. The instance that was fenced kept answering repetitions with its failure, although the volume was restored.
A repetition now runs a failed restore again (`RepetitionRunsAFailedRestoreAgainUnlessItWasCancelled`).

**Rejected.** A key in the manifest cannot be added by a call that resumes the backup, since no object is written with two contents. The key of the volume's
create is no evidence either: a controller of 0.2.0 creates a blank volume without `restoring_from`.

**Wrong guess.** The first version ignored every other backup after eight conflicts. A killed process used those up, and two live ones then both continued.
The conflicts are now counted for each backup.

**Cost.** One more object, and three more listings, for each create through the API. One more listing for each deletion.

**Tests.** `test_repeated_backup_calls.py`, `ConcurrentRepetitionTest`, `BackupTest.RequestReturnsItsBackupOnlyForTheSameSnapshotAndUntilItIsDeleted` and
`BackupJobsTest.FailedJobsOfOneTenantDisplaceNoResultOfAnother`.
