# After the loss of a domain, a full disk was not unloaded

The independent checker found it in `domain_promotion`, after an episode that had replaced a disk. That server had become a member of most new volumes. When a domain was lost, it stored 95 of its 96 MiB, and
a write waited for all 90 s of the check. The other three survivors stored 51 to 66 MiB, and the zone's stored share was 36%.

A re-mirror for a waiting writer may exceed its target's provisioned limit, but a move off a full disk could not: `Evacuator::list_leaving_replicas` requires provisioned room on the target. In a zone that is over two thirds
provisioned, no survivor has any. The limit of 64% therefore held only while the survivors filled evenly.

`test_full_survivor.py` showed it with six disks of 64 MiB that are 85% provisioned. After the loss, only the volumes of one survivor are filled. That disk then stored 63 MiB, the others 20 to 45 MiB, and a write waited.
In a control in which the domain returns first, all writes completed.

**Fix.** If a disk has less than 5% of room and no move finds provisioned space, its volumes move to the disks with the most physical room, beyond their limits.
A target must keep 10% of room, so it does not have to unload in turn. The rule does not apply with thin provisioning, where the ratio already admits such moves.

**Cost.** The moves start only at 5%, so a fast writer can fill the disk first and wait for them. In four runs of that test, the longest write took 1.0 to 5.0 s, because each round of moves waits for an inventory. Their targets are overcommitted until the domain returns.
