# A re-mirror onto a full former member waits even after the peer's removal

A tester of the kept copies found this, and it is open. A former member supplied a bad block, the mirror failed under load, and the former member was the only target. Its
[hidden snapshot](uncommitted-write-over-a-kept-block.md) made each changed chunk take space twice, and the copy stopped when the server was full. Writes waited with the reason `no_space`,
also after a forced removal of the mirror, until `volume discard-copy`.

**Cause.** The target keeps the snapshot if the pair has ever had a bad block, since the source's peer may lack it. It never learns that this peer is gone for good.

**Options, none of them built.** The source could say so in `BeginCopy.Remirror`, and the target would then give up the snapshot when it is full; this looks right. The controller could tell former members of absent nodes,
but those entries also waive witnesses, so a wider audience is a risk to the data. Reporting `kept_copy` alone would end no wait.

**Test.** `UncommittedOverwriteTest.FullTargetIsExpectedToRefuseTheCopyAfterThePeersRemoval` is the expected failure.
