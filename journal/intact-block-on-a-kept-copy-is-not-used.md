# A read fails although a kept copy has its block intact (open)

**Found by** two of 20,000 seeds of the bad-block sweep at 852c71fa:

```sh
bulkhead-sim --faults many_bad_blocks,unacknowledged_rot,promotion,drain,old_disk,kill --replay 31005870   # and 31012837
```

In both, a block is bad on both members. The read waits for ten minutes and then fails with `DATA_LOSS`, while the simulator finds the block intact on a server that keeps a former member of the volume. That copy is not deleted.

**Status.** The cause has not been traced, no fix has been tried, and there is no expected failure yet. The same sweep at e7930280, with other seeds, had no failure of this kind, which does not show that it is new.
