# Rebalancing that ends

## The problem

Three faults showed on real processes. A server of 256 MiB beside four of 2 GiB received a volume, ran low on space for snapshots, gave the
volume away and received it again, without end. New servers stayed empty in a zone of clones. And a queued move reported `no_space` in a zone that was 73% free.

They had one cause. The rebalancer chose only *what* to move, as a third of the gap in units of the source's capacity. The copy planner chose *where*, later,
by the target's utilization without the volume. Neither looked at the state after the move.

## The rule

The rebalancer now names the target, and a move of *b* bytes over a gap *g* must satisfy all of these:

- *g* exceeds 15%.
- The target ends below the source's former utilization. The sorted list of utilizations then falls with each move, so the moves end.
- The two disks end closer to each other: *b* / source capacity + *b* / target capacity < 2 *g*.
- The target keeps the 5% below which it would give a volume away again, and the room that it holds for the largest volume.
- The members are in no closer failure domains than before.

| Option | Why not |
|---|---|
| Only add the volume and the margin to the planner's check | It ends the loop, but moves without a target are still queued, and a volume above a third of the gap never moves |
| Never let the target become the fuller disk | With three large volumes on one disk and none on the other it stops early. Such moves are now the second choice |
| Try every target for every replica | In a zone with one large domain no move may exist, and each sweep would try 18 million. Within one domain and capacity, the emptiest allowed disk decides |
| Move only clones that share nothing | Servers do not report that, and a zone of unwritten clones would stay uneven. Clones go last instead |

A server that kept room for the largest volume was no target at all, so up to three new servers could stay empty. It now takes what leaves that room.

## The property test

`RandomZoneTest` draws disks that differ by up to 16 times, volumes that differ by up to 64, clones, snapshots, standbys and labels, and adds servers. It checks every move,
and at the end tries every replica on every server. The former rebalancer fails 69 of 100 seeds, 8 of them by overfilling. The new one passes 10,000, and CI runs 200.

The first version copied 82 GiB to fill a new server with 54. A copy that waits for bandwidth loses its reservation after 5 s, so the target
looked empty again, was overfilled and then gave volumes back. Moves under way are now counted from the queue.

Making room for another move can still bring two members into one domain (4 of 10,000 seeds). That is intended, because such moves are urgent, and the spread is repaired afterwards.

## Details and rare cases

- **The conditions of a move.** A replica moves from one disk to another if their utilization differs by more than 15%, the move narrows that gap, and the target ends less full than the source was.
  The target must keep 5% free for snapshots. Idle mirrors move first, and clones last, because a moved clone no longer shares blocks with its snapshot.
  If the largest volume exceeds a server's average free space, rebalancing also keeps room for it on three servers in different racks. That may take up to half of the zone's free space.
