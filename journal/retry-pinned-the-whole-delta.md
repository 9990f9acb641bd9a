# The retry of a refused copy needed space for its whole delta

**Found by** a tester of [an earlier fix](full-target-gave-up-a-block.md), which had caused it, on real processes.

**How it showed.** A member crashed during writes to one chunk. The only target was a full former member that lacked 27 MiB of changes, so the writes waited with the reason `kept_copy`.
The operator freed 8 MiB there, where 256 KiB should have sufficed. The retry filled that space and was refused again. No data was lost.

**Cause.** The target took its hidden snapshot before it found that the uncommitted write did not fit, and kept it. The watermark ends at the first deferred chunk, so the retry sent the rest of the delta
again, and the snapshot pinned each of those chunks.

**Fix.** When a copy begins, its target deletes a hidden snapshot that still equals its head. Such a snapshot protects no block. The source then defers its uncommitted writes again, and the target takes a new snapshot before the first of them.
The snapshot stays until then, because it lets a full target refuse each retry at once.

**What remains.** A snapshot that holds a replaced block must stay. If the copy is refused or interrupted after the target has stored part of the uncommitted writes, the retry therefore needs space for the rest of the delta.
This needs no operator: when seven volumes with a write of 1 MiB each competed for 2 MiB, two of them still waited in 1 of 2 runs, against two to four in 3 of 3 before the fix.
No fix was attempted for this part. The target would have to compare each chunk that is sent again with its own, or keep a watermark with gaps. The manual and `volume explain` state the need.

**Cost.** None.

**Tests.** In `UncommittedOverwriteTest`, `RetryAfterARefusalNeedsSpaceOnlyForTheChunkOfTheWrite` fails without the fix. `RetryKeepsAPreservedHeadWithATrimmedBlock` guards the snapshot that must stay, and
`RetryAfterAPartialSecondPassIsExpectedToNeedSpaceForTheDelta` is the expected failure.
