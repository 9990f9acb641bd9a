# A repeated call succeeded although its effect had ended

**Found by** an independent tester's record: a repeated revert got 200 after the volume had been written, and a repeated deletion while a new snapshot had the name.

**Cause.** `check_repeated_change` knew only attaches, detaches, deletions and snapshot creates.

**Fix.** It also refuses a revert after an attach, a snapshot's deletion after a create of the name, and an update whose name, labels, protection or limits have been replaced.
A repeated promotion after another promotion still succeeds, because the record does not say which call caused its history.

The first version took every higher attachment number for an attachment. The simulator showed that a promotion raises it too, so a pending revert was refused and then took effect
(`RepeatedRevertTest`). A promotion now carries the remembered calls over to its number.

**Cost.** A repeated update that another caller has overtaken now gets 409 instead of the present state.

**Tests.** `RevertTest.RepetitionFailsOnceTheVolumeHasBeenAttached`, `RevertTest.RepeatedDeletionFailsOnceAnotherSnapshotHasTheName` and `LateCallTest`.
