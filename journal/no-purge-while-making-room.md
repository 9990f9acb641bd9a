# A re-mirror waited for moves while deleted volumes held its space

**Found by** a tester of the core. A writer waited 12 s with `making_room` after the volumes in its way had been deleted.

**Cause.** The controller purged only for copies that wait with `no_space` or `space_reserved`. Placement kept clearing a server for 15 s, also when none of the moves had a target.

**Fix.** The controller also purges for a live volume's copy that waits with `making_room`, if purges are enough.

**Cost.** Deleted volumes are purged although the moves might have made the room.

**Test.** `test_remirror_that_is_making_room_purges_deleted_volumes` in `test_purges.py`. Since placement [starts no such clearing](clearing-picks-an-immovable-replica.md), its moves have targets and a budget with which they take 48 s.
