# A target with a hung disk held its source's seal for 10 s

**Found by** reading the cutover's timeout, and reproduced in a unit test.

**How it showed.** The target's disk hung just after the source of a move had sealed. The pair was healthy, but took no writes until the seal's timeout.

**Cause.** The target still answered pings, and a node told only its primaries that its disk was slow. A paused target had been suspected too, but its
link fails, which already ended the attempt.

**Fix.** The node also tells the sources of its copies. A source then gives up a seal whose copy is not complete, and does not seal again while the notice lasts.

**Cost.** A few small frames a second on each recovery connection of a node with a slow disk. The stall now ends when the disk counts as hung.

**Test.** `HungTargetTest.SealIsGivenUpWhenItsDiskHangs`.
