# A repeated snapshot create returned a later snapshot

**Found by** a tester of the operator's tools. The repetition got 201 with a snapshot of the same name and other content.

**Cause.** The call's outcome is looked up by name.

**Fix.** A create marks the remembered creates of the same name as superseded, and their repetition gets 409. Storing the
snapshot's id with the key would not work, because a cut that fails is repeated under a new id.

**Cost.** None.

**Test.** `test_repeated_snapshot_create_returns_no_later_snapshot`.
