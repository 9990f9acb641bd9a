# A copy whose cutover had failed repaired a block with an unacknowledged write

**Found by** the unit tests of [another fix](full-target-gave-up-a-block.md), whose copies now ran to their end.

**How it showed.** A source with an uncommitted write completed its copy, and was lost before the cutover. Its peer, which lacked the write, returned and found that block bad. It repaired the block alone from the copy,
and so had the content of a write that was not in its log, although the target's hidden snapshot had the right block.

**Cause.** A complete copy counts its source's uncommitted writes as committed. With no later cutover in the member's history, all of the copy's committed writes passed for shared ones, so each of its blocks was exact.

**Fix.** A member names its last sequence number when it asks a former member for a block. A block of such a copy that may hold a later write is not exact. The hidden snapshot or the checksum then decides.

**Cost.** If no server has the acknowledged content, the read now fails, where it used to return the unacknowledged write. A member of an earlier release names no sequence number, and gets the old answer.

**Tests.** `UncommittedOverwriteTest.KeptBlockIsFoundByItsChecksum` and `TargetNeedsSpaceOnlyForTheChunksOfUncommittedWrites` read the unacknowledged value without the fix.
