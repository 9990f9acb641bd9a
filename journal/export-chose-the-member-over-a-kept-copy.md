# An export saved the member instead of the kept copy

A tester of the storage found this. On a disk with several shards, a re-mirror can make one shard a member while another keeps a copy of the same
volume. `volume export` took the newest copy on the disk without a warning, and no option selected the other. The runbook's next step,
`discard-copy`, then deleted the only copy of a write. Release 9ba5358 exports the member too.

`volume export` now selects a copy by the epoch and the sequence number that `volume explain` prints, and the runbook passes both. That also
reaches an older copy that is set aside. Without them, it refuses to choose between histories, and warns of every other copy on the disk. It still takes the newest within one
history, because a recovery from a stopped server's disk needs that one.

`volume promote` and `volume discard-copy` took the first of a server's copies. They now need `--last-sequence` if it lists several.
Two copies with the same sequence number on two shards could not be told apart that way, and the first was taken. Both commands now also take `--epoch`, and the controller
refuses a selector that matches copies of different epochs.

The tests are `test_kept_copy_beside_a_member_on_another_shard_is_exported`, `test_one_of_several_copies_on_a_server_must_be_selected` and
`KeptCopiesTest.MemberEpochSelectsOneOfTwoCopiesWithTheSameLastSequence`. `test_copy_of_another_history_is_set_aside_for_a_re_mirror` has the export's warning.

**Cost.** An export from a disk with copies of two histories now needs `--epoch` and `--last-sequence`.
