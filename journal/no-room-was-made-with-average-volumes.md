# Placement made no room with volumes above a server's average free space

**Found by** a tester of the core, in a zone of 20 servers that was 91% full.

**How it showed.** After one server's failure, a writer waited with `no_space` until an operator acted. Eight servers had room for one of the other volumes each, so one move would have been enough.

**Cause.** To clear a server, placement considered only volumes that were no larger than a server's average free space. In a nearly full zone that average is small, and the free space lies on a few servers.
Gathering spare room in advance had the same filter.

**Fix.** If those volumes do not suffice, placement takes others that fit on the 32 emptiest servers, outside their peers' racks. Gathering leaves out the servers whose room it keeps.

**The same kind.** The selection also ignored the bytes that a volume's snapshots pin. In a unit test, it chose a trimmed volume whose snapshots fitted nowhere. It now counts those bytes, and
leaves out the volumes whose move has just failed.

**Cost.** Such zones now copy volumes in order to make or keep room, within the budget.

**Tests.** `SchedulerTest.RoomIsNotMadeWithAVolumeWhoseSnapshotsFitNowhere`, `MovesTest.VolumeAboveTheAverageFreeSpaceMovesToMakeRoom` and `MovesTest.SpareIsGatheredFromVolumesAboveTheAverageFreeSpace`.
