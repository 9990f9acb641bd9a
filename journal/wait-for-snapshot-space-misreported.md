# A wait for snapshot space was blamed on a slow member, and reported too short

**Found by** a tester of the operator's tools. The events said that a disk or link was slow, and `volume explain` gave 18 s for a wait of 100 s.

**Cause of the events.** Every wait of a pair in sync had that cause. They now have `snapshot_space`.

**Cause of the duration.** Three loads that waited 45 s without a break were all reported correctly. By reading, the client restarted its count whenever its oldest write was answered, also while others that were as old still waited. That happens when a little space is freed. The tester's run was not repeated, so this may not have been its cause. A stall now lasts until all requests that were in flight at its start are answered.

**Cost.** Programs that read events see the new cause `snapshot_space`.

**Tests.** `test_events_name_a_wait_for_snapshot_space` in `test_pinned_space.py`, and `ProgressTrackerTest.AnswerToOneOfSeveralWaitingWritesDoesNotRestartTheWait`.
