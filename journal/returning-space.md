# Returning freed space

## Problem

A sparse file never shrank. Once its file system was full, both servers of a volume exited with ENOSPC after every
start, and deleting a volume freed nothing.

## Options

These were compared by reasoning, and only the last was built.

| Option | Why not |
|---|---|
| Discard each extent when it is released | A busy store reuses it at once, so every overwrite would pay for a discard |
| Exit on ENOSPC, and discard at the next start | The deletion has to be logged and checkpointed first, and both need space |
| A reserve that is released on ENOSPC | Waiting writes and other programs would take it before any deletion arrives |
| **Wait on ENOSPC, and discard a deleted volume before its record is durable** | A crash can bring the replica back with bad blocks |

The first version discarded every deleted replica early. That is wrong for an evicted standby: after a crash it
would return with its watermark and with holes, and a delta copy would build on it. Only a tombstone, which is
committed in etcd, now permits it (`Store::purge_replica`), and a clone's deletion protects its origins until it is
durable. The row collector paces itself by checkpoints, which cannot finish on a full disk, so it is unpaced there.

Discarding a free extent is as safe as reusing it, and the crash test discards on half of its seeds. The effect
of discards on the latency of a real drive has not been measured.

## Details and rare cases

- **Rates, and a full file system.** A shard
  discards at most 320 MiB a second, and goes through all of its free extents once after each start. The log
  and the metadata areas are never discarded.
  On a full file system, the record of a deletion may itself wait for space, so the store discards the extents first. That is safe at once for a volume that was deleted for good. Any other replica, such as
  a cached copy, is first named in the superblock, which needs no free space, and a restart then completes the deletion. The superblock names up to 48 replicas, and never one with clones.
