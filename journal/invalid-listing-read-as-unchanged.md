# A listing that had become invalid read as "unchanged"

**Found by** reading.

**Cause.** The store lists changes one turn after the call. If an image was deleted in between, or the base was no longer listable, it returned an empty page that reached the end of the range. That is also the answer for a range without changes.

Most callers check their images again, and a copy keeps its source from forgetting trims. The scrubber did not check the image with which it compares a snapshot. If that was deleted in the same turn, the pass skipped the rest of the snapshot,
and counted it as verified.

**Fix.** Such a page ends at the start of the range, so it describes nothing, and a caller that goes on asks again. Reporting the whole range as changed would have made the scrubber read the holes of a sparse volume. The fix costs nothing.

**Test.** `ListChangesTest.RequestThatBecomesInvalidDescribesNothing`.
