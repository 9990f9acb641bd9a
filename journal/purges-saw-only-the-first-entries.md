# Deleted volumes hid a re-mirror from the purges

An independent tester filled a zone with 3,594 deleted volumes and killed a server. A live idle volume then kept one copy for good with `no_space`, and nothing was purged.

The controller polls placement for copies that lack space, and got the first 256 entries of the queue. Blocked tasks are in the order of their retry times and ids, so those were the same each time.
They were deleted volumes, which select nothing for a purge and never leave. Live volumes that fit nowhere would hide the others in the same way, so ranking deleted volumes last would not have been enough.

The poll now lists only the tasks that lack space, and each reply continues after the previous one. Waiting writers rotate separately and get at least half of each reply, so they do not wait for a round of idle volumes.
Placement keeps the two positions, so a controller of 0.5.0 gets the fix too. An idle volume waits up to one round, which is a second for about 500 entries.

`SchedulerTest.PollsForPurgesListEveryPairWithoutSpaceAndWritersEachTime` failed without the fix.
