# The confirmation of a resize overtook a cutover

**Found by** the simulator, as `unconfirmed_resize` in a segmented volume with network delays.

**How it showed.** A resize succeeded, and the segment's new mirror still had the old size.

**Cause.** A source proposed a cutover, then received the larger size, and acknowledged it. Its connection was delayed, so the controller received both messages in one turn.
Proposals wait for the end of the turn, to be handled in a batch, and acknowledgements do not. The controller therefore committed the old pair's confirmation first, and then the
cutover to a candidate of the old size. Volumes without segments had the same fault. The simulator cannot see it there, because a record with the new size and the old pair satisfies its check.

**Options.**

- The first guess was a race between the segment's record and the volume's, and the fix for that is to postpone the decision while a segment is changing. It would have left the other volumes as they were.
- Handling each proposal at once would give up the prefetching that a storm of cutovers needs.
- `run_when_idle` now first handles the volume's received proposals. That restores each connection's order for every caller that waits there. A source proposes no cutover of an attempt that began at another size, so none can follow its acknowledgement.

**Test.** `ConfirmationOfAResizeDoesNotOvertakeAnEarlierCutoverProposal`. Without the fix, the volume grows although its new mirror has no space.
