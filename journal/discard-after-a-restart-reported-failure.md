# A discard right after a server's start was reported as failed

**Found by** `test_copy_of_another_history_is_set_aside_for_a_re_mirror`, on a busy machine. The server discarded its copy, the call got 503, and its repetition got 404.

**Cause.** The controller waited with a fence, which ends at once for a node that has registered and has no lease yet.

**Fix.** After the fence, the call waits until the node's report lacks the copy, or until its deadline.

**Cost.** A discard that the server does not obey now fails at the deadline instead of at once.

**Test.** `KeptCopiesTest.DiscardWaitsForAServerWithoutALease`.
