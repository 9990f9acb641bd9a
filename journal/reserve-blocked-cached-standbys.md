# Idle volumes kept one copy beside their standbys

An independent tester killed 5 of 24 servers at 8% spare. 17 to 37 of the 116 affected volumes then waited with `space_reserved` for good, although each had a complete standby and the disks were under half full.

After a correlated failure, an idle volume is held down for 60 s. Its standby has no stream meanwhile, and becomes a cached copy after 15 s. Only a candidate was exempt from the last 2% of the zone's
space, which is for waiting writers. A storm ends with its free space in fragments below that reserve, which nothing ever takes, so the wait had no end. A single failure has a hold-down of 4 s, and never showed it.

`find_prepared_target` now treats a degraded pair's cached copy that lacks at most an eighth of the data like a candidate, for the reserve and for a segmented volume's limit on servers. The same test already let it overcommit its disk.
The reserve also came before the search for a slow holder, and no longer does.

Such a promotion may take some of the reserve, as a candidate's always could. A waiting writer then gets a target on an overcommitted disk.

`StreamingStandbyTest.IdleVolumesTakeTheirStandbysAfterAStormAtEightPercentSpare` failed without the fix. The scenario `mass-loss` checks the same on real processes.
