# Slow is better than stalled

## The problem

Three tests on real processes, with disks that `nbdkit` delays by 150 ms, each stopped a tenant's I/O although enough servers worked:

- With every disk slow, one crash stalled writes without end, as `no_target`.
- A hung primary with a slow mirror was never replaced, and nothing showed as degraded.
- After the primary's death, reads waited for a whole copy if the mirror was slow.

A server sent one flag, `is_resigning`, for three states: slow, hung and stopping. Each reader took the worst meaning, and excluded the server.
A fourth test showed placement choosing a server that the controller had declared down, so that first writes waited 10 s.

## The decision

`NodeHealth` orders the states once, and both services compare with it. A server adds the cause to the flag, which a program of 0.4.0 ignores. A flag
without a cause counts as stopping, which is how 0.4.0 treated it, so no feature level is needed.

The exclusion was in more places than the three tests showed. Reading the code for the kind found these:

| Place | Effect |
|---|---|
| The source refused to seal while its target said that its disk was slow | Admitting slow targets in placement alone would have changed `no_target` into a copy that never ends. The notice on the recovery port now means hung |
| A slow server sent no signs of life before its first heartbeat | It counted as down after each change of leader |
| Only the healthier member was tried as the source | If only the slow member's rack left a target, the volume waited. The fallback must also be exempt from the rule that moves a copy to the healthier source, or it restarts with each report |
| Room was made only on healthy servers | A full zone with slow disks made none |

## Options

**What is hung.** A fixed 3 s makes a disk whose operations all take 4 s alternate between slow and hung, and every hung moment gives up the seal. The timeout is
therefore twice the longest wait that the disk has completed since it became slow, from 3 to 30 s. A disk that hangs twice in a row is noticed later the second time, and is still ranked
below healthy ones meanwhile.

**Flapping.** Equal states never swap. That is not enough: reads can be what makes a primary slow, and a client that reaches only the slow member would be sent back at once to the one that it
cannot reach. A swap away from a primary that is only slow therefore has the hold-down of a takeover. It has its own table, so that it delays no maintenance.

**The controller's verdict.** It could travel in each placement request (up to 2,000 ids in each of 140,000 creates), or through etcd (placement reads the nodes every 10 s). Instead the server reports that it has no lease,
which lapses when the controller's verdict falls, and this also covers copies. It is a rank and no exclusion, and counts only while at least half of the servers have a lease: a change of leader would
otherwise end every standby. For the same reason a server that already holds a copy remains a prepared target.

**Moves.** A drain or a rebalancing still takes no slow target. Nobody is stalled, and the replica would have to move again.

## The check

The simulator's faults lasted 12 s at most, and it demanded progress only after they had ended, so it could see none of this. Its gray failure lasts until the guests have made progress.

Its first 1,500 seeds found a fault that reading had missed. A server whose disk hangs during a rebuild of etcd could not store the counter floor, so the rebuild ended without it. Its next registration
resumed the rebuild, and the zone had no controller for as long as the disk hung. Such a server now registers only once the floor is stored.

One of the next 4,000 seeds showed a volume that was copied from one slow server to the next and never took a write, so I raised the disks' latency from at most 400 ms to 800 ms for a sweep. Three timeouts had relied on the exclusion:

| Timeout | Effect | Now |
|---|---|---|
| A sync has 1 s, unless it waits for a disk that is not slow | Each cutover's sync lost its race with the next copy | It waits for any disk that is not hung |
| A source gives its seal up after 10 s | A target that needed 12 s missed every one | The time doubles with each seal of the copy, up to 80 s |
| A complete candidate asks for the next epoch after 15 s | That included the flush of its own completion | The time starts after the flush |

They fix the cases that I traced, and little of the rest. At up to 800 ms, 10 of 114 runs still waited after two minutes before, 11 of 193 after the first change, and 10 of 200 after all three. At up to 400 ms, none of 400 does.
In those that I looked at, one flush of the target's store took 12 to 25 s, or a copy of 1 MiB hardly advanced, while guests kept that disk busy. I guessed that the simulated servers' small logs were the cause. [The copy's window was](unused-grants.md) one.

## Writes waited for whole checkpoints

With every disk at 800 ms, a single write took 14 to 27 s even on pairs that had lost no member, and each step of a cutover took as long. The copies were not at fault.
A checkpoint makes some 20 requests in a row, but a generation ended 3 s after its first record regardless. Nearly empty generations soon held all three log areas, and each flush then waited for a checkpoint.

A generation now ends by its age only once the earlier ones have their checkpoints. Its own could not have started sooner. The table counts the runs of
`bulkhead-sim --gray-disk-ms MS --faults kill --in-order --seeds 200` in which an operation still waited after two minutes.

| Every disk takes | Before | After |
|---|---|---|
| 550 ms | 8 | 0 |
| 800 ms | 21 | 2 |

In the last two, every re-mirror had ended after 10 and 37 s. One guest had a queue of writes that each took 2 s. In the other run, writes to one server twice waited about a minute.
I suspect that its log areas were really full, since the simulator's have 1 MiB instead of 16, and did not confirm that.

**Test.** In `StoreTest.LightWritesDoNotWaitForTheCheckpointsOfASlowDisk`, the longest flush fell from 9.0 to 2.9 s.

## A slow mirror was replaced by another

Two mixed seeds still ended in `gray_stall` at up to 400 ms. In both, a segment's mirror moved back and forth between the two shards of one slow server, every 12 to 40 s.
A busy disk of 380 ms takes 2 to 4 s for a flush. A primary counted its pair as degraded after 3 s without an answer from a mirror that was slow or hung, and a re-mirror accepts a slow target.
Each copy added load, and each new pair had to sync, store its writer and get credits before its first write. Counting each of those answers as progress was not enough, because a single flush can exceed 3 s.

The notice on the replication port now means hung, like the one on the recovery port. A slow mirror loses its volumes only by moves, which take healthy targets.
In 120 seeds of `pools` with kills, each with a gray failure in which every disk takes 350 to 400 ms, 4 stalled before and none after. Cutovers fell from 1,696 to 1,553.

I did not build two alternatives. Placement could refuse a slow target for a slow member, but a report does not say whether the pair still works. A timeout that doubles for each pair would repeat the rule for hung disks.

**Cost.** If too many servers are slow for placement to move their volumes, a mirror that takes over 3 s for each flush keeps them although a healthy target exists, as one that takes 2.9 s already did.
A disk that hangs just after waits of over 1.5 s degrades its pairs after twice the longest of them, and not after 3 s.

The first cost is a limit and no bug. Every write completes, `BulkheadProcessesUnhealthy` names each slow disk, and a drain moves its volumes. The zone cannot tell many bad disks from
an overload, which copies would make worse. The [guarantees](../docs/concepts/guarantees.md#when-io-waits) list it.

**Test.** `SlowMirrorDegradesItsPairOnlyOnceItHangs`.

## Details and rare cases

**The states of a server.**

| State | Meaning | Can be chosen |
|---|---|---|
| Healthy | | Yes |
| Slow | See principle 5 | For a new volume, a degraded one, and the moves that make room for it |
| Impaired | Most of its links have failed | For a new volume, and for a degraded one as a probe |
| Stopping | It is stopping, or its data file has been deleted | Only as a source |
| Hung | Its disk is slow, and an operation has waited 3 s, or up to 30 s if the disk has just completed one that took half as long | Only as the last source |
| Down | It does not report, or it has lost its controller while most servers have not | In the second case, if no other server has room |

A source whose disk becomes slow or hung loses its copy to a healthier member, even during a cutover. A slow target loses it to a healthier server, if there is one.
