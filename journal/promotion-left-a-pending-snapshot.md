# A promotion left a snapshot pending for ever

**Found by** the simulator, as soon as its operator promoted copies again.

**How it showed.** A snapshot was pending when a copy was promoted. Its create then never ended, although the volume was healthy again.

**Cause.** The promotion removed the snapshot's operation, and left its label in the catalog. The call waits while that label is there.

**Fix.** The promotion cancels the snapshot as a deletion does. The call then fails, and can be repeated.

**Cost.** None.

**Test.** The simulator's fault `promotion`. With seven other kinds of fault, 10 of 360 seeds failed without the fix.
