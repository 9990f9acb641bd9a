# Writes waited for a full target after a bad block was repaired

**Found by** a tester of the fix for [uncommitted writes over kept blocks](uncommitted-write-over-a-kept-block.md), of which this was a regression.

**How it showed.** A former member supplied one bad block, and was then the only target of a re-mirror. Its server had no space for the changed chunks beside the hidden snapshot.
Writes waited until an operator discarded the copy, and `volume explain` gave the reason `no_space`.

**Cause.** The target kept the snapshot at any price once it had heard of a bad block, and never forgot that. Placement reported `kept_copy` only for a full stale member.

**Fix.** The source decides. A member records durably that an uncommitted write may have removed one of its marks, until a write finds all earlier ones committed, or its peer is lost for good. A full target waits only if the source
has a bad block or that record. This also protects a block that both members have lost although the target never heard of it. A full former member that keeps needed blocks now gives the reason `kept_copy`.

**Cost.** A write over a bad block stores the replica's record twice more. A full target still gives up the snapshot if only the source's peer lacks the overwritten block. That now includes the time
between the source's repair and the peer's, in which it used to wait. The README lists this.

**What remained.** That loss, and a wait that the removal of the source's peer did not end if the source had a block that nobody could repair. [A later fix](full-target-gave-up-a-block.md)
ended both, and has a full target wait for any uncommitted write until the peer returns or is removed.

**Tests.** In `UncommittedOverwriteTest`: `FullTargetTakesTheCopyOnceTheSourceIsRepairedAndHasNoPeer`, `FullTargetTakesTheCopyAfterThePeersRemoval` and `FullTargetKeepsABlockWhoseMarkTheWriteHasRemoved`.
`SchedulerTest.FullTargetThatKeepsBlocksGivesTheReasonKeptCopy` covers the reason.
