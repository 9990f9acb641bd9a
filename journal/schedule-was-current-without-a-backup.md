# A schedule was `current` for volumes that it had never saved

**Found by** independent testers, in plain use.

**How it showed.** A volume that joined a group got no snapshot until the next interval, up to a year later. A volume labeled `app=db ` with a trailing space matched neither a schedule nor a listing with the same argument. Both schedules were `current`.

**Cause.** The runner kept one target for a group, whatever its volumes, so it remembered that the period was complete. Some commands stripped a label and others did not. And `current` meant only that nothing was late yet.

**Fix.** A target is keyed by its owner id, which changes with the group's volumes. Commands strip labels, and one function matches them without their outer spaces, which also covers labels that are already stored.
The state is `unknown` until every volume has a snapshot and, with a store, a backup. It is `failing` while a volume's newest snapshot has no intact copy.

**Rejected.** Refusing such values in the API would refuse every later change of the labels of a volume that has one. A new state would break programs that know the four.

**Cost.** A schedule with a store is `unknown` after each election, until its last backups have been found in the store.

**Tests.** `ScheduleTest.VolumeThatJoinsAGroupIsSavedAtOnceAndIsNotCurrentBefore`, `SpacesAroundALabelsValueHideNoVolume` and `IsFailingWhileItsNewestSnapshotIsUnavailable`.
