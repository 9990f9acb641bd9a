# A drain purged a deleted volume while its target restarted

**Found by** a tester of the space pool, on five servers that were 1% full. It was a regression of [the purge for a spread group](drain-waits-for-deleted-spread-volume.md).

**How it showed.** Two volumes of one group occupied four servers, and one volume was deleted. A drain began while the fifth server was stopped for 3 s, and `volume undelete` then failed.

**Cause.** The selection considers only servers that are up and in service, so a short absence looked like a lasting lack of targets. A drain that waited with `no_space` had the same mistake before that change.

**Fix.** A copy that delays no writer purges nothing while a server is down or in maintenance that is a member of the pair, or that has room for the copy by the records. That covers drains, a deleted volume's own copy, and the reason `spread_group`. A live volume's re-mirror that lacks space purges as before.

**Option not taken.** A delay before the purge would only move the limit, and maintenance can last for hours.

**A bug in the first fix.** A second tester killed a member of a live volume, which then had one replica until the deleted volume of its group expired. That wait now ends after a minute.

**Cost.** Beside a server that is down for good, such a copy waits until an operator removes that server or purges the volume, or the volume expires. An idle volume of a spread group can have one replica for a minute; its first write ends the wait. The check ignores the absent server's snapshots and spread groups, so it can wait for a server that then cannot take the copy.

**Tests.** `test_drain_purges_nothing_while_its_target_is_absent` and `UndeleteTest.DegradedVolumeOfASpreadGroupAwaitsItsMemberOnlyForAMinute`.
