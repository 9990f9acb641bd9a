# Repairs that cannot succeed slow a rejoin

The simulator's seed 6081326 at c259a226 failed with `stuck_tenant`. A primary had 330 uncommitted writes, many of them with bad blocks, and the rejoin was still sending them after ten minutes.

**Cause.** The background repair asks the peer again and again for blocks of writes that the peer has not received yet. Those requests use the rejoin's rate, and take turns with the
one request that the rejoin waits for. In the test, 200 writes that need 34 s advance by about one in 10 s.

**Wrong guess.** The number of such blocks alone does not show it. With the writes in the order of their offsets, the same test rejoined in 40 s.

**Fix.** While the pair is apart and the peer answers, the background repair skips the blocks of uncommitted writes. The rejoin asks for each when it sends
the write, and the pairing starts a new pass of repairs. Giving awaited requests priority would have helped too, but the useless ones would still have taken the rate that the writes need.

**Test.** `ManyReplacedWritesTest.RepairsThatThePeerCannotAnswerDoNotSlowTheRejoin`.
