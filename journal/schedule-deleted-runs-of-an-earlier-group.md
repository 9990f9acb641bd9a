# A schedule deleted the runs of an earlier group

An independent tester took the label from one volume of a group schedule, and later gave it back. The next runs deleted all four backups from before the loss, which the manual says stay.

A group's mark was a function of its volumes, so a set that returned had its old mark. Adding a volume and removing it again did the same.

A counter of label changes, like that of undeletes, would miss the added volume, and would orphan runs at each change of an unrelated label. Instead, the mark now includes a generation that follows from the snapshots.
If a volume's last run of the schedule has a mark of this set, its generation continues. Otherwise, that run's time is the new generation. Nothing new is stored, and the marks of 0.5.0 are generation 0.
It needs feature level 5, because a leader of 0.5.0 would begin a second series of runs.

A group that returns before any run of another set has been taken continues its series, since no volume has missed a run. So does one whose later snapshots were all deleted by hand.

The test is `ScheduleTest.KeepsTheRunsOfEachEarlierGroupWhenItsVolumesReturn`.
