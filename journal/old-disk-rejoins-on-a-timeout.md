# An old disk rejoined its former peer after 5 s

**Found by** a tester of the documented limits. The guarantees listed it as a case in which nobody could do better.

**How it showed.** A server returned with a disk image from before a cutover or a forced detach, while no controller answered. After
5 s it paired with its former peer, which had missed the same change. That pair acknowledged writes on a dead history,
was a second primary, or took the writes of a fenced host.

**Cause.** The startup check had a timeout, so that a restart during an outage of the control plane would not stall writes. The
timeout assumed that the new member or the client would pass on a later config by then. Both can be away.

**Fix.** A loaded replica pairs only after a controller has answered its node's registration. The timeout and its state are
gone. Nodes that have not restarted serve and rejoin without a controller, as before.

Two more paths let a node take part in a pair without a registration, and were closed with the
[stored witnesses](old-disk-serves-without-a-witness.md), which rely on that:

- A node that had not registered could take a copy, and the new replica counted as checked.
- A mirror that had announced its stop kept its inbound connections, and acknowledged writes until it exited.

**Options.** A longer timeout only moves the failure. Asking the peer cannot help, because it has the same old config. A
disk that has forgotten a cutover is byte for byte one that has restarted, so no local test exists.

**Cost.** While no controller answers, the volumes of a restarted server take no writes. Earlier they resumed after 5 s.

**Tests.** `NodeTest.OldDiskThatForgotItsSealDoesNotRejoinBeforeTheControllerAnswers` and
`OldDiskThatForgotADetachDoesNotServeTheFencedClient` wait for 10 simulated minutes, and
`test_old_disk_that_forgot_a_cutover_waits_for_the_controller` brings the controller back and reads the acknowledged block.
`replication.pml` has a disk that forgets its seal and its last config, with the control `REJOIN_ON_TIMEOUT`. The simulator used to restart
its victim just before the timeout, which hid the bug; it no longer does.
