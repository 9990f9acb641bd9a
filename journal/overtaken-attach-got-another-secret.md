# An attach that a later call had ended returned another agent's secret

**Found by** reading the controller, and reproduced in a unit test.

**How it showed.** A migration's attach waited for its members, and a hand-back removed that destination meanwhile. The attach then succeeded. If both hosts
had the same name, its reply held the source's secret, which allows writes. With different names it had no secret.

**Cause.** The reply is built from the record as it is when the wait ends, and it recognized the holder by the host's name alone.

**Fix.** The holder is recognized by its agent's id too. Any attach whose caller is neither the holder nor the migration's peer at that time fails with `aborted`.

**Cost.** None.

**Test.** `OvertakenCallTest.MigrationThatAHandBackHasEndedGetsNoSecretOfASourceWithItsHostName`.
