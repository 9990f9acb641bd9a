# Two commands destroyed more than their user meant

**Found by** an independent tester. `volume delete a/db --purge` purged the live `db`, although the user had read that name in `volume list-deleted`.
`backup delete --group` of a damaged set also deleted its `--full` replacement.

**Cause.** Each command chose silently between two meanings of its argument.

**Fix.** Both refuse an ambiguous argument, and say how to name the target. Guessing a set of backups from their times was rejected, because a wrong guess deletes data.

**Cost.** A script that purges by name must use the id while a deleted volume has that name. A group with several backups of one volume is deleted one backup at a time.

**Tests.** `test_purge_refuses_the_name_of_a_live_and_a_deleted_volume` and `test_backup_and_restore_keep_a_group_together`.
