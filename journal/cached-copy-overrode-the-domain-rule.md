# A cached copy put both members into one domain

An independent tester's random load lost a volume's two members with one domain. An earlier move had left a cached copy in one member's domain, and the idle volume's re-mirror took it although other domains were empty.

Every re-mirror preferred a delta to another domain, against the manual. One without a waiting writer now passes over a cached copy in the survivor's domain while another domain has room.

That alone would have brought back [the wait beside a complete copy](reserve-blocked-cached-standbys.md), because the room elsewhere may be the writers' reserve. `find_equal_holder` therefore returns to the copy
whenever the search finds no target, or none in a better domain. A writer that arrives also changes to it. The cost is a full copy of an idle volume where a delta and a later move would have done.

Moves that make room for a waiting copy, or that unload a disk under 5%, may still share a domain until the background repair. They end or prevent a stall, which the spread does not outrank.

`CachedCopyInSharedDomainTest` covers both sides, and its first test failed without the fix.
