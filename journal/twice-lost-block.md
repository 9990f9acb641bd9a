# A copy destroyed the last intact copy of a block that had been lost twice

The simulator's seed 1106331 at 91e8fbf0 failed with `leaked_space`: two former members were never released.

**Wrong guess.** That looked like a harmless leak, and stayed untraced for a while. With `--only-check deleted_last_copy`, the same
seed showed that no disk had the acknowledged write any more. The former members were kept for a block that nobody could supply.

**Cause.** A member repaired a block from a former member, and then lost it again. The second mark was later than the former member's
removal, so only the block's checksum identified that copy. A new mirror received an error marker, which has no checksum. That mirror became
the primary and copied to the former member, whose intact block was replaced with the marker.

**Fix.** The target is [set aside](../docs/operating/former-members.md#retained-images) before a marker replaces an intact block. That change
was made for blocks of an earlier disk format, and also covers this sequence.

**What remains.** The members cannot identify the block, so only an export reaches it. A marker could carry the source's checksum, but the log's
records would have to store it, which changes the disk format. That has not been tried.

**Cost.** The copy that is set aside takes space until the block is written again.

**Tests.** `TwiceLostBlockTest.SurvivesACopyFromTheMemberWithAnErrorMarker` fails at 91e8fbf0.
`TwiceLostBlockTest.IsExpectedToStayUnreadableWithOnlyAnErrorMarker` is the expected failure.
