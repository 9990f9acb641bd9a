# A repair on an old disk changed a snapshot

**Found by** a tester of the core, as a regression of the [repair in place](repair-of-a-shared-block.md).

**How it showed.** A server started on an earlier image of its disk, with a bad block that a snapshot shared and that the volume had overwritten since. It repaired the block before its first
sync. The snapshot then returned the later write, and was `healthy`.

**Cause.** A repair in place is right only if the peer's block is the one that this replica held. The peer refuses a block only for a later write that is uncommitted, because a replica on a good disk has all committed ones.

**Fix.** Only a replica that has proof of holding every acknowledged write repairs in place. Any other stores the block for the volume alone, so its snapshot stays bad, is marked, and is fetched again.
Having the peer compare the block's version with the request would refuse a busy chunk again and again.

**Cost.** A repair between a restart and the first sync pins a chunk, and waits if there is no space for that.

**Test.** `SharedBadBlockTest.RepairOnAnOldDiskPutsNoLaterWriteIntoTheSnapshot`.
