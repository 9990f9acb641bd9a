# A snapshot's reader kept asking the member with the bad block

**Found by** a tester of the clients.

**How it showed.** `server maintenance` swapped a pair's roles while a reader of its snapshot had requests waiting. A read of a block that only one member had intact got no reply,
and the agent repeated it in a loop until the other member had fetched the block.

**Cause.** `SnapshotChannel` has one route for each role, and chooses a request's route by the members in the config. A route with requests kept its connection to its former member.

**Fix.** Before a route sends, it replaces a connection to a node that is no longer its member, and repeats the unanswered requests. They only read.

**Cost.** A change of the members makes a busy reader connect again.

**Test.** `BusyReaderReadsABadBlockFromTheOtherMemberAfterARoleSwap` in `tests/unit/client/snapshot_channel_test.cc`.
