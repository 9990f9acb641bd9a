# Spreading the clones of one image

## Problem

A clone is instant only on servers that hold its snapshot. Clones reserve their full size, so 200 boot disks would fill the image's two
servers, and one failure would stall all of them. Each further server costs one transfer of the image. The target was a tenth of the
traffic of 200 copies, which is 20 transfers.

## Options

Only the last was built. The others were rejected by arithmetic or reasoning.

| Option | Transfers for 200 clones | Why not |
|---|---|---|
| Always the source's members | 0 | It fills two servers |
| Place each clone like any volume | One for each server of the zone, up to 400 | The traffic |
| Create on the holders, and move later | 400 | A copy of a clone shares nothing |
| Read missing blocks from a holder on demand | Few | A clone would not have two complete copies, against P3 |
| **A limit of clones for each holder; further servers fetch the cut once** | 400 / limit - 2, plus those fetched ahead | |

A limit of 24 needs 17 holders, and so 15 transfers. The measured run made 18 of them (9.0%), because fetches begin before they are needed,
and two fetched copies got no clone. The median create took 89 ms, and the slowest 4.0 s. No other limit was measured.

## What failed

- A fetched cut without a clone was kept for an hour, and cannot be evicted. The simulator reported it as leaked space in one of 10,000
  seeds. It is now kept for 5 minutes.
- The first planner bypassed the purge of deleted volumes, so a zone that was full of deleted clones refused a new one. It now supplies
  only the choice of servers to the common planner, and purges on the holders first.
- The rebalancer counted a volume's size, but a move also takes its snapshots' bytes. It overshot, and in one seed moved three volumes between
  two servers every 10 s for ever. No check fails on that; it was seen in the trace of another failure.

## A clone whose second replica never existed

A create counted as confirmed after any cutover. In 1 of 12,000 seeds with scattered rot, one first member was away from before the create
until after the cutover, and the other had an undetected bad block in the snapshot. The removed member had no replica to repair it from, so a read
of the confirmed clone waited for 10 minutes and failed.

| Option | Outcome |
|---|---|
| The removed member creates its replica afterwards | Not built: it would have to invent the first config, and may have dropped the snapshot |
| The controller refuses that cutover | Not built: the copy would repeat for as long as the member is away |
| The create fails if a cutover has carried bad blocks before any attachment | Chosen. Such a clone has no data of its own |

## Creates that wait or fail

Four creates in a zone wait for a fetch until their
timeout, and further ones for 200 ms.

A create can fail if the snapshot is deleted while it runs, or if one of the clone's servers fails and the other finds a bad block in the
snapshot. The controller then purges the clone. It stays, and the error tells you to delete it, only after a loss of etcd together with a restart or loss of one of its servers,
or if it was attached before its create had succeeded.

## Details and rare cases

- The controller sends them an `OriginRequest` every 5 s. They fetch the cut from the holders as a member fetches a snapshot. The cut takes
  only the space of its data there.
- A node drops a fetched cut without a clone 5 minutes after the last create or fetch, or a minute after the last `OriginRequest`.
- The controller withdraws a fetch that has run for 5 s if its disk has no room left for a clone.
- Each segment of a clone is planned on its own, so a clone may use more than 32 servers. Segments beyond the snapshot's end are blank.
- After a clone has moved, its snapshots are also charged for the data that they shared with its source.

**The plan for a cut.**

Each **holder** of a cut takes as many clones as fit into half of its free space, but at least 4 and at most 24. Placement prefers the holders with the fewest.

1. When these limits leave too little for the expected creates, placement names up to two further nodes.
2. Those fetch the cut from the holders, as a member fetches a snapshot.
3. A create waits while no two holders are below their limits. The limits are granted again every 10 s of a fetch, and are ignored if no further node has room.
4. A node drops a fetched cut that has no clone 5 minutes after the last create or fetch.

The planner has no durable state, and plans each segment on its own. `CloneFinisher` commits that a create has finished before the call succeeds, and purges a clone that fails earlier.
