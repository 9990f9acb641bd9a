# Creates with segments or a spread group purged volumes and then failed

**Found by** reading the selector against placement. Both cases then showed on a cluster at the first try.

**Segments.** A volume of three segments fitted only if each had a member on the one empty server. The selector found that layout and purged for it. Placement chooses each pair on its own and prefers servers without a segment, so it put the second segment elsewhere and refused the third. It also repeated its earlier choices at each retry. The create ended with 507.

**Spread groups.** Six concurrent creates of one group, in a zone with two servers, purged six volumes. Only one could succeed. The selector knew the group's servers only from published records.

**Fix.** A failed attempt releases its placements, so the next starts afresh. If attempts still fail 1.5 s after the last purge, the controller names the selector's disks for each new pair. Requests of one spread group are selected one at a time, and only while none of the group is placed and unpublished. A request that has purged, and fits by the records, is retried until its timeout and never ends with 507.

**Option not taken.** Always naming the selector's disks would give up placement's limits on peers and servers for every create in a zone whose spare space is held by deleted volumes.

**Cost.** A create that needs the selector's layout takes 1.5 s longer.

**Standbys and clones.** The first fix bound neither a reserved standby nor a clone's segments, so those could still take the room that another segment needed. This was found by reading, and no cluster showed it. A clone's segments now go to the holders that the selector has chosen. A request to placement cannot name a standby's disk, and a fetch chooses its own servers. For those, the selector purges only if every order of placement's choices then fits (`PurgeSelector::fit_any_layout()`), and otherwise refuses without a purge. Such a create may therefore purge more than its best layout needs, or be refused until deleted volumes are purged by hand or expire. A [later fix](segments-that-fit-one-layout-were-refused.md) names those disks too.

**Tests.** `test_segments_that_fit_in_only_one_way_succeed_after_their_purges` and `test_concurrent_creates_of_a_spread_group_purge_only_for_the_one_that_fits` in `test_purges.py`, and there also `test_segments_with_reserved_standbys_purge_only_if_a_layout_fits` and `test_clone_with_segments_succeeds_after_its_purges`. The last one passes without the change too.
