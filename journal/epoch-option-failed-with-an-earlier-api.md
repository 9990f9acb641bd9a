# `--epoch` failed with an API of 0.3.0

**Found by** a tester of kept copies, during an upgrade.

**How it showed.** `volume discard-copy --epoch N`, which the command's own hint suggests, failed with "field 'member_epoch' is unknown". `volume promote` builds the same request.

**Cause.** The command line sent `member_epoch` whenever the option was given.

**Fix.** It omits the field if the API lists no `hidden_copy_count`, and the other fields select exactly one listed copy. Otherwise an earlier API still refuses, because it could pick the wrong copy.

**Cost.** None.

**Test.** `test_one_of_several_copies_on_a_server_must_be_selected`.
