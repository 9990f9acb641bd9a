# A repair ignored the replies of a slow peer

**Found by** a tester of the core, with a disk that takes 0.6 s for a read.

**How it showed.** The read of a bad block never completed, although the peer sent the block again and again.

**Cause.** The request was repeated every 0.5 s with a new id, and only the latest id was accepted. Two more limits had the same effect on a
slower disk: the peer dropped a reply that was ready more than 2 s after the request, and a repair in the background gave up after 2 s.

**Fix.** An unanswered request keeps its id unless its meaning has changed. That is safe, because the reply would have been accepted had the
repetition not been sent. Repetitions back off from 0.5 s to 4 s. The peer's 2 s now count only the wait for its pacer. The background
timeout doubles for a holder that exceeds it, up to 2 minutes, and returns to 2 s after a prompt reply.

**Cost.** A lost request is repeated after up to 4 s, and a slow holder occupies the background repairs' 64 slots for longer.

**Tests.** `SlowPeerRepairTest`, in which the peer takes 5 or 20 s for each disk operation. At 20 s its replies took up to 5 minutes, because each waits for a
flush. A read still succeeds then, but the repair in the background does not.
