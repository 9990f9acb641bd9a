# A backup job was joined by a call for a later snapshot

**Found by** a tester of the operator's tools. A periodic task replaced `db@latest` while the job of its last run still
waited for the store. The second `backup create` exited with 0 and printed a backup of the deleted snapshot.

**Cause.** The API joined a call to a running job if their requests were equal, and a request named the snapshot.

**Fix.** The API asks the controller for the snapshot's content id before it starts or joins a job, and the id is part
of the request. The worker fails if the name has another id by the time that it attaches. A call with the first one's
idempotency key still gets the first job, without a lookup. The other actions name a backup by its id already.

Never joining a running job would have been shorter, but the manual promises it, and the command line relies on it after
an interruption.

**Cost.** One controller call for each create. While the zone's controller is away, the call gets 503 instead of a job that waits.
The first version also answered 404 for a missing snapshot. An existing test showed that callers expect a failed job, so they still get one.

**Tests.** `test_job_of_a_replaced_snapshot_is_not_joined`, `BackupJobsTest.JoinsARunningJobOnlyForTheSameSnapshot`.
