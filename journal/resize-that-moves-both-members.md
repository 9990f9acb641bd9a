# A resize that needed both members to move failed after the first move

**Found by** a tester of the fixes for space. The resize returned 507 although two servers had room, and it had purged their deleted volumes first.

**Cause.** The first move reserves the final size on its target. `find_member_to_move` required the growth to be free there once more, so it tried to move the new member again and found no target. The check of the recovery reserve also counted that growth twice.

**Fix.** Both use only the part of the growth that each member has not reserved.

**Cost.** None is known.

**Test.** `test_resize_that_moves_both_members_succeeds_after_its_purges` in `test_purges.py`.
