# An upgrade changed a group schedule's mark

**Found by** reading the changes since 0.5.0, and by an independent tester. After the upgrade, a group schedule no longer deleted its earlier runs.

**Cause.** The fix for an undeleted volume added a counter to the text from which the mark is derived, also when it is 0.

**Fix.** The text has the counter only after an undelete. It costs nothing.

**Test.** `test_group_schedule_deletes_its_runs_from_before_the_upgrade`.
