# A paused standby answered no repair

**Found by** the simulator, in seed 50251976 of the final code of 0.5.0.

**How it showed.** A block was bad on both members and intact on the standby. Its read waited for 10 minutes.

**Cause.** A standby ignored the requests for a chunk that a pass had cleared and was refilling, because a repair would take a negative answer as final. Placement had set that pass's rate to zero after three blocks.
The first guess, that the pass and the repair waited for each other, was wrong.

**Fix.** The standby searches as usual, and withholds only a reply that lacks the block. A timeout for the refill was written too, and dropped: without it, the read of a block that the standby lacks already fails after 10 minutes.

**Cost.** None.

**Test.** `StandbyWhosePassIsPausedInsideTheChunkSuppliesTheBlock`.
