# A repeated discard deleted another copy

A tester of the core found this. A server listed a harmless former member, and had also set aside a copy with acknowledged writes. The server paused for half a second,
and the command line repeated one `volume discard-copy` on another API instance. The server deleted both copies, and the command reported success.

**Cause.** The controller checked the selector against the server's last report, but sent only the volume's id. For each such message, the server deleted whatever it listed then.
The [earlier fix](discard-retried-onto-an-older-copy.md) had removed only one reason for a retry. By reading, the tester also found that any change of the listed copy counted as
success, even if the selected copy had only been hidden by another.

**Fix.** From feature level 3, below which no copy is set aside, the message carries the copy's history, cutover epoch and last sequence number, and whether it is set aside. The server ignores it
unless it still lists that copy. A report includes the hidden copies, and the controller confirms a discard only when the selected copy is in neither place. If there are hidden copies,
the command line also sends the member epoch, so that a late retry selects no copy that merely has the same sequence number.

**A gap in that fix.** A second tester repeated a discard after the server's report. A partial former member and the copy that it had set aside had the same sequence number, 0, and the same epoch, so
both were deleted. The selector now also says whether the copy is set aside.

A [repetition by the operator](repeated-discard-command-selected-the-next-copy.md) needed a further fix.

**Tests.** `KeptCopiesTest.LateRepetitionOfADiscardDoesNotSelectACopyThatIsSetAside`, `LastResortTargetTest.RepeatedDiscardOfAFormerMemberLeavesTheCopyThatIsSetAside`, `KeptCopiesTest.RepeatedDiscardLeavesTheOlderCopy` and
`KeptCopiesTest.DiscardFailsIfAnotherCopyHasHiddenTheSelectedOne`.

**Cost.** A new field in the protocol. A discard fails, and deletes nothing, if another copy hides the selected one meanwhile. A retry that arrives after the server's report fails as not found.
