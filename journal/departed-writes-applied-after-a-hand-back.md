# Writes that nobody waited for applied after a hand-back

**Found by** two independent testers, on real processes. In both cases, old data of the source replaced a write that the destination had had acknowledged.

## The writes of a client that had exited

**Cause.** An NBD connection that the agent has stopped reading notices its client's exit only every 100 ms. A hand-back within that time released the held
writes, and the later withdrawal did nothing because the host was no longer the migration's peer. A paused or upgraded agent widened the window.

**Fix.** A session calls `on_barrier_check`, which asks the kernel, before its attachment number or its write access changes. That covers the
destination's handover too. Watching the socket for `POLLHUP` would not do, because the loop may deliver that event after the hand-back.

## A piece of a failed write that spans segments

**Cause.** Each segment decided by itself whether its writes fail at a new attachment number. The piece that had been sent failed. The piece that waited for the
volume's I/O limit stayed, applied after the hand-back, and only then did the request fail.

**Fix.** When one segment hears of a new number, and any segment has a sent or abandoned write from before it, all segments withdraw their writes. Those that have
writes take the new number at once. Otherwise a segment that hears nothing until the hand-back would find no reason to withdraw its piece.

**Cost.** At such a handover, the source's unsent writes to other segments fail too, as they do in a volume without segments.

**Tests.** `BlockClientTest.HeldWriteOfAnExitedClientIsDetectedBeforeTheWriteAccessArrives` and `BlockClientTest.HandoverFailsEveryPieceOfAWriteThatSpansSegments`
fail without the fixes.
