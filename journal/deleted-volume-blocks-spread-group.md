# A deleted volume blocked a create in its spread group

**Found by** reading the purge selector, and reproduced on a zone of two servers.

**How it showed.** A tenant deleted a volume of a spread group and created its replacement. The create was refused until the deleted volume expired.

**Cause.** A deleted volume keeps its servers in its group, so that an undelete violates nothing. Purges freed only space, and never a group's servers.

**Fix.** The selector prefers servers without a deleted volume of the group. If it has to take one, it purges that volume, which is the caller's own.

**Cost.** That volume can no longer be restored. A drain or a re-mirror without a writer still waits for it with `spread_group`.

**Test.** `test_deleted_volume_yields_its_servers_to_its_spread_group`.

## A create purged and then failed

**Found by** a tester of the fix, in 14 of 23 rounds of create, delete and create in one group. Placement expects a new member for 5 s, also if it is purged before an inventory lists it,
and the repetition of the call that had purged took that refusal as final. For 6.5 s after any purge, a create in a spread group is now retried if it fits by the controller's own records.
Asking placement to hold its refusal back did not help, because it does that only briefly.

**Test.** `test_spread_group_takes_a_volume_right_after_a_purged_one`.
