# A revert loses the space that was purged for it

**Found by** a tester of the space pool, with concurrent reverts on nearly full disks. After [the fix of refused reverts](refused-revert-kept-its-space.md), it showed in 3 of 65 steps of that workload.

**How it shows.** A deleted volume is purged, one revert succeeds, and another stays `pending` for space. Its volume cannot be attached meanwhile.

**Cause.** A purge reserves nothing, and the revert is retried only after the reports have settled. Another revert can take the space before that.

**Fix.** None, and none was tried. It needs a reservation on both members from the purge until the retry.

**Test.** The expected failure `test_revert_gets_the_space_that_it_has_purged`.
