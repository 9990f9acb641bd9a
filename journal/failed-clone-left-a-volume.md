# A failed clone left an unusable volume

**Found by** the simulator, whose tenant then deleted such a clone itself. A create fails if neither member still has the snapshot, or if one fails and the other has a bad block in it. The volume stayed, held its name and quota, and could not be used. A caller that had timed out was never told.

**Cause.** The outcome was derived from reports for the waiting call, and never recorded.

**Wrong guess.** Purging every clone that shows one of the two conditions looked sufficient. But a clone whose create succeeded long ago, and that was never attached, shows the same after a server failure, or just after both members have restarted. It may be the last copy of its snapshot.

**Fix.** From feature level 3 the record says that the create is unfinished. `CloneFinisher` commits its outcome, with or without a caller, and success is reported only after that commit. An unfinished clone that fails is purged, unless it has been attached, snapshotted or deleted meanwhile.

A rebuild of etcd at first cleared the state, because the backup may precede the success, so a clone that failed afterwards stayed. The members' config now has the state, and success is reported only once they have stored its end. A rebuild keeps it if both members confirm their config. It still clears it after a member's restart: an old disk shows a created clone as unfinished, and purging that could lose data. The config's version alone was no evidence, because a clone from below level 3 succeeds with its first version.

The simulator then found that a repeated create was told that its volume had been created and deleted. It now gets the cause of the failure.

**Still open.** The create of a clone may have failed, or it may have succeeded and its servers have returned with older disks, or below level 3 have stored no outcome.
The reports are then the same, as in `FailedCloneIsExpectedToRemainIfAMemberHasRestartedToo` and `CreatedCloneIsKeptIfOldDisksShowItAsUnfinished`. A purge would delete a created volume in the second case, which is worse than leaving an unusable one in the first.

**Attempt.** I let the rebuild keep the state if at least one member has not restarted. The expected failure then passed. But a create succeeds once one member and the holder of a hint have stored its end.
With an old disk on that member, only the hint saved the created clone. Without the hint it was purged, in `CreatedCloneIsKeptIfTheOnlyMemberThatStoredItsEndHasAnOldDisk`.
The fault model permits that loss of a third server, so the change was dropped. Making the create wait for both members would let one failed server block it.

**Cost.** One more write to etcd for each clone. Below level 3, and after a rebuild during the create in which a member had restarted or was lost, the volume stays and the error says to delete it.

**Tests.** `CloneFinisherTest`. The simulator's tenant no longer deletes a failed clone.
