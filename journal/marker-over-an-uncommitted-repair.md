# An error marker destroyed a block that its former member had marked for an uncommitted write

The simulator's seed 3268029 at ff4ca1d8 failed with `stuck_tenant`. With `--only-check deleted_last_copy`, it showed that no disk had an acknowledged write any more.

**Cause.** A member had the last intact copy of a block, and logged the write that repairs the pair. It was removed before its peer had that write.
When a re-mirror later began on it, it marked the block, as it marks all blocks of its own uncommitted writes. The check that
[sets a target aside](../docs/operating/former-members.md#retained-images) took every marked block for a bad one, so the source's error marker replaced it.

**Fix.** On a former member, a block with that kind of mark counts as one that may be intact, unless the preserved head has the block.

**What remains.** The members have only error markers for the block, so only an export reaches it, as for a [block that was lost twice](twice-lost-block.md).

**Cost.** The copy that is set aside takes space, and the re-mirror waits without it. A target's scrub gives a bad block the same kind of mark, so such a target may be set aside in vain.

**Tests.** `LostBlockCopyTest.BlockWithAnUncommittedRepairSurvivesAnErrorMarker` fails without the fix.
