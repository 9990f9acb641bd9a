# A read failed although a server kept the block after a promotion

A tester of the storage found two ways in which one flipped bit on a promoted copy gave `EIO`, although an old member kept that block intact.

If the old member was the only target of the re-mirror, it set its copy aside and began with a blank candidate. A blank candidate accepted no
query for a lost block, and no query read a copy that was set aside. The source then sent an error marker, and the block was lost to the volume.
A target now answers such a query from its candidate and from each copy of the volume that it has set aside. The block's checksum decides, as it does for a candidate.

With another target, a read just after the cutover failed before the old member had contacted the new pair. A read waits for former members if the
block's mark is from an earlier pair, but a promotion and the first cutover after it share an epoch. In that first pair, a read of a block that has not been
written since the promotion now waits in the same way. The cost is that such a block, if no server has it, gives `EIO` only after 10 minutes, once every former member has answered or has been removed.
Giving the marks an earlier epoch was rejected by reading: the promoted copy could then not repair a transient error before it had a peer.

The same mistake affected a block that both members lose after the re-mirror. A replica now searches its server's set-aside copies for its own bad block,
before it asks others and before it answers them. `SetAsideBesideMemberTest` failed without that.

A server that had only such a copy was still not asked, because members know of a holder only from its polls. It now polls like a former member, with the latest config that it has heard of
and without sequence numbers, and answers by the checksum. That costs a message to each member and a query of the controller every 10 s.
`ServerWithOnlyACopyThatIsSetAsideSuppliesABlock` covers it.

`CopyThatIsSetAsideSuppliesABlockToTheSource` and `ReadAfterAPromotionWaitsForACopyOfTheEarlierHistory` in `LastResortTargetTest` failed before the fix.
