# A wait behind data counted as silence

**Found by** a review of the documented limits, and by a tester of the clients.

**How it showed.** Deep writes on a slow link without loss failed links between servers and started copies. A full link of a compute host caused 137 to 222 failovers of 30 healthy volumes in 40 s. With a budget of 0, an agent resent its waiting writes without end.

**Cause.** A ping waits behind the frames ahead of it, and only a whole frame ended a silence.

**Fix.** `TransferMonitor` reads the kernel's counts of acknowledged and received bytes once a ping is out. A silence counts only while no byte arrives and no byte ahead of the ping is acknowledged. Bytes behind the ping do not count, because the host of a paused process acknowledges them too. Links between servers, relays, the client's links and its snapshot reads use it. While any link of a client has recently seen such a wait, the client gives a silent connection 5 s before it replaces it or asks for a takeover.

**Rejected or failed.** Judging each connection alone left 62 failovers with reads and 34 with writes. The likely reason is that a full queue drops packets, so that one connection waits for several retransmissions while the others advance. With the evidence shared among a client's links there were 0 and 7. The link is still shared unevenly: one volume had no reply for 20 s with reads, and for 33 s with writes.

**Cost.** A ping costs two more system calls, and two for each interval that it waits. A paused peer is suspected up to one interval later, which is 100 ms on a server and 75 ms in a client. On a congested host, a cut between the client and its primary takes up to 5 s to fail over instead of 0.7 s. The controller's failover of a dead primary is unchanged. A TCP proxy hides the progress of sent bytes.

**Tests.** `SlowPeerLinkTest`, `PeerLinkTest.PausedPeerFailsAlthoughItsHostAcknowledgesData`, `BlockClientTest.RequestsThatAdvanceOnASlowLinkKeepTheirConnection`, `NodeLinkTest` and `TcpNetworkTest.TransferCountsFollowTheBytesOfAFrame`.

**What the fix made worse.** A tester limited only the path from a client to its primary to 1 Mbit/s. The client used to take that for
silence and fail over within 1.1 s. It now stays, and three of eight writes of 1 MiB had no reply after 45 s. A takeover after some
seconds without a reply would bring the failovers back on a full host link, where replies took up to 33 s, so the fix stays: the old bug
needed no fault. Comparing the paths to both members is left to try. `test_client_leaves_a_primary_whose_path_is_very_slow` is the expected failure.
