# A snapshot's attachment stalled after one bad block, or after the controllers had moved

A tester of the clients found both.

**One bad block.** With the other member down, one read of a bad block stopped all reads. The channel had one connection, and a `DATA_LOSS` reply
closed it with every other request on it. It now has a queue and a connection for each member. Only the request with the bad block
waits for the other member. Keeping one connection and retrying that request in between was rejected, because each attempt on a silent member
would stop the other reads for its timeout.

**New controller addresses.** The channel kept the addresses of its opening, so it waited for ever once the snapshot had moved too. It now
learns addresses from attach calls and from a server's refusal, stores them, and logs a wait. Its queries share the client's retry budget.

**Cost.** A snapshot's attachment can have a connection to both members.

**Tests.** `BlockClientTest.BadBlockOfASnapshotHoldsUpNoOtherRead`, `BlockClientTest.SnapshotLearnsTheControllersAddressesFromAnAttachCall` and
`BlockClientTest.SnapshotLearnsTheControllersAddressesFromAFormerMember`.
