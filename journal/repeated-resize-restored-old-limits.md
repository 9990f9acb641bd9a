# The repetition of a refused resize undid later limits

**Found by** reading the fix for [a refused resize's limits](refused-resize-dropped-limits.md), and reproduced in a unit test.

**How it showed.** A PATCH with a key, a size and 7 IOPS was refused for space. Another call set 9 IOPS. The first call's repetition set 7 again, whether or not its resize then succeeded.

**Cause.** The limits were committed without the key, so that a repetition would try the resize again. Nothing recorded that they had been applied.

**Fix.** They are committed under a key that is derived from the call's key and the limits. A repetition finds it and leaves the limits alone.
Remembering the call's own key was rejected, because the repetition would then report a resize that never happened.

**Cost.** A refused resize with limits takes one of the 16 keys that a volume remembers.

**Test.** `OvertakenCallTest.RepetitionOfARefusedResizeKeepsLaterLimits`.
