# A drain waited for a deleted volume of its spread group

**Found by** reading, when creates were given [this purge](deleted-volume-blocks-spread-group.md), and reproduced on a zone of four servers.

**How it showed.** Two volumes of one group occupied all four servers, and one of them was deleted. The drain of a server waited with `spread_group`, and would have until the deleted volume expired after 24 hours. That happened whether the deleted volume was on the drained server or on the possible targets.

**Cause.** The controller purged only for copies that waited for space. For a deleted volume's own copy, it also took a zone whose targets the group forbids for one without targets.

**Fix.** The reason `spread_group` starts a selection too. A live volume's copy purges the group's deleted volumes on one target. A deleted volume that cannot leave a drained server is purged itself.

**Cost.** A drain or a re-mirror can now end the undelete period of such a volume.

**Test.** `test_drain_does_not_wait_for_a_deleted_volume_of_a_spread_group`. Both cases time out without the fix.
