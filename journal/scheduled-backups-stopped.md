# Scheduled backups stopped for good, or started from nothing

**Found by** independent testers, in four cases.

| How it showed | Cause | Fix |
|---|---|---|
| After a promotion, a job waited for ever for a snapshot that no server had, and no other started | Its claim was renewed as long as the API listed it | The claim ends once its snapshot has no intact copy and the newest one has |
| A backup that outlasted its interval started from nothing at each restart of the API | Each claim took the newest snapshot | A failed claim's snapshot stays pinned, and is claimed again while it is readable |
| A store that was full for three intervals stayed full | Each failed run left another incomplete backup | The same: there is one incomplete backup, and the next job completes it |
| A new leader deleted the base of the next incremental | It took its empty memory for "no base", and kept only one snapshot more | It keeps every snapshot that it finds until a backup completes, and applies retention to the later ones |

A new leader also counted a backup's age from the newest snapshot, so elections suppressed `late`. It now counts from the oldest one if retention has spared more than `keep_count`.

A further tester found that the resumption stopped all later backups if the store refused to delete an expired one. That error now says that the backup is complete, so the schedule reports it and goes on
(`FailedRetentionIsReportedAndStopsNoLaterBackup`). Another lasting error of one readable snapshot, such as a conflict, still holds up the later ones.

**Rejected.** Storing the base in the volume's catalog costs a commit and two flushes on servers for each backup. Deleting nothing at all while the base is unknown would reach the limit of 250 snapshots during a long outage of the store.

**Cost.** Each election during an outage of backups keeps up to `keep_count` more snapshots until it ends. After an outage, the interrupted snapshot is backed up before the newest.

**What remains.** An election still ends the running jobs, and the new leader claims the newest snapshot. If that is a later one, its backup starts anew, and the incomplete one stays until a later backup completes.

**Tests.** `ScheduleTest.BackupOfALostSnapshotYieldsToALaterOne`, `FailedBackupIsResumedAfterLaterSnapshots` and `NewLeaderKeepsTheBaseAndItsAgeUntilABackupCompletes`.
