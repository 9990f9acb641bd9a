# A migration's destination saw a block change after its writer had exited

## How it showed

A tester of the clients sent 200 writes through the source of a live migration, under an IOPS limit, and closed the connection. The
destination read the old content of the last block, and 15 s later the new one.

## Cause

The barrier for writes that nobody waits for was local to the source's agent. The primary ordered a read only after the writes
that had a sequence number, and not after those that waited for the limit or were still in the source's queue.

## Fix

- A read of the other host waits for every overlapping write that the primary has received from the holder.
- While the source has a barrier, its session states that (`Open.has_abandoned_writes`), and all reads of the other host wait. The flag
  travels in a new `Open`, because a released server closes a connection on a message that it does not know.

## Cost

The destination's reads wait for the source's abandoned writes, which on a degraded volume means for the second copy. The source sends
its writes in flight once more when the barrier begins and ends.

## What remains

A write that has not reached the primary is covered only once the source's notice has. If the source's agent is paused or cut off when its
client exits, the destination can read the old content first. Dropping the unsent writes would not cover those in the network. Asking the
source before each read would, but then a dead source would stop the destination's reads. A complete fix has the primary return any write
that a peer's read has overtaken, so that the source can drop it; that was not built. `known_issues/test_migration_with_paused_source.py` shows the gap.

## Test

`test_destination_reads_after_the_writes_of_a_client_that_has_exited` in `test_live_migration.py`.
