# A repeated discard command selected the next copy

A tester of the operator's tools found this. A server listed a former member, which hid a set-aside copy with acknowledged writes. The server paused, and the runbook's
`volume discard-copy` failed with the advice to repeat it. The discard applied when the server resumed, and the repetition deleted the set-aside copy.

**Cause.** The [earlier fixes](repeated-discard-deleted-another-copy.md) covered the retries of one process. A new process selected whatever the server listed then.
A reading of the code found a second gap: two set-aside copies with the sequence number 0 have the same position, so the server applied a repeated message to both.

**Fix.** A set-aside copy is discarded only with `--set-aside`, `--epoch` and `--last-sequence`, and a command with `--set-aside` selects no other kind of copy. The server and the controller
also compare the member epochs of two set-aside copies. The runbook's command has the numbers, so it fails if its copy was released meanwhile.

**Limits.** The options stay optional for a copy that is not set aside, as in 0.3.0, so a command without them also selects a former member that arises later. Two shards' set-aside copies with
equal numbers cannot be told apart; no case of that is known.

**Tests.** `test_one_of_several_copies_on_a_server_must_be_selected` and `KeptCopiesTest.RepeatedDiscardLeavesASetAsideCopyThatDiffersOnlyInItsEpoch`.

**Cost.** Three options for the discard of a set-aside copy. No released version has such copies.
