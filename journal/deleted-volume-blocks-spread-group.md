# A deleted volume blocked a create in its spread group

**Found by** reading the purge selector, and reproduced on a zone of two servers.

**How it showed.** A tenant deleted a volume of a spread group and created its replacement. The create was refused until the deleted volume expired.

**Cause.** A deleted volume keeps its servers in its group, so that an undelete violates nothing. Purges freed only space, and never a group's servers.

**Fix.** The selector prefers servers without a deleted volume of the group. If it has to take one, it purges that volume, which is the caller's own.

**Cost.** That volume can no longer be restored. A drain or a re-mirror without a writer still waits for it with `spread_group`.

**Test.** `test_deleted_volume_yields_its_servers_to_its_spread_group`.
