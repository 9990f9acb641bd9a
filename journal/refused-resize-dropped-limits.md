# A refused resize dropped the limits of its call

**Found by** a tester of the control plane. A PATCH with a size and limits got 507, and the limits stayed as they were, against the OpenAPI document.

**Cause.** The limits were committed with the resize, so they applied only if it failed after that commit.

**Fix.** After a final refusal for space or quota, the controller commits the limits alone, under [a key of their own](repeated-resize-restored-old-limits.md), so that a
repetition tries the resize again. After a 503 it commits nothing, since a repetition with the same revision must still work.

**Cost.** One more commit for such a call.

**Test.** `test_limits_apply_although_the_resize_is_refused`.
