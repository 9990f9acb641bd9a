# A stalled zone blocked the backups of the others

**Found by** a tester of the control plane. Eight jobs in a zone whose servers had stopped held all of an API instance's
slots, and a backup in a healthy zone got 503 for as long as the outage lasted.

**Cause.** All zones shared one limit, and a job waits for its volume as any client does.

**Fix.** `max_backup_jobs` and a tenant's quarter count for each zone. Verifications and deletions use no zone, and have
a count of their own. A timeout for reads was rejected, because a transfer is promised to wait through a member's failure.

**Cost.** With three zones, an instance may run 32 jobs instead of 8, at about 200 MiB each.

**Test.** `BackupJobsTest.JobsOfOneZoneLeaveRoomForTheOthers`.
