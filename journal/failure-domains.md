# Failure domains

## The problem

Nothing above the rack was a failure domain. In the region model at 600 servers and 140,000 volumes, half written and each with a writer, the loss of a
third of the racks for 300 s took both replicas of 14,381 volumes, and stalled 82% of the affected writers for over 30 s.

## The rule

`Node::get_distance` is the only definition of how far apart two nodes are. Racks stay a requirement, and domains rank the nodes.

| Question | Choice | Why |
|---|---|---|
| A requirement or a preference? | A preference | With two domains and one lost, a requirement would stall every writer beside free disks |
| Where does the domain rank? | After health and free bandwidth, before fill | A writer must not wait for a busy target in another domain. A copy without a writer does wait, or it would move twice |
| What is a server without a label? | Its rack is a domain of its own | As one shared domain, a single labeled rack would attract a replica of every new volume |
| How is a small domain found? | An index of free space for each domain | A sample of 16 to 128 nodes seldom includes one server of 400 |
| Which member moves? | The mirror, four at a time on each node | The client keeps its primary. A queued move suspends the pair's standby |
| Does a repair leave 5% free for snapshots? | Only once a server has been low on that space | At 92% provisioned, that margin would leave 3% of a disk for the move |
| Which rules may undo the spread? | Only urgent ones | Rebalancing and gathering never bring members closer, so the count of shared pairs only falls |

A zone of 18 servers at 92% that is labeled later moves each shared pair once.

## Results

These were taken on a machine with a load average of 60 to 110. The stalls include volumes that lost both replicas.

### Real processes

`python3 -m scenarios domain-loss`: nine servers, 103 volumes at 92% provisioned, a standby threshold of 1 byte, an outage of 15 s, and a copy floor of 19 s. One run each.

| Run | Lost both | Write stall p50 / maximum, s | Read stall, s | Waiting at the return, of about 69 |
|---|---|---|---|---|
| Half written, members reserve their size | 0 | 15.5 / 15.5 | 0.9 | 56 |
| Thin members, no labels | 10 | 1.6 / 15.6 | 15.5 | 10 |
| Thin members, no standbys | 0 | 11.3 / 15.5 | 0.9 | 22 |
| **Thin members, labels and standbys** | 0 | **0.8 / 1.9** | 0.8 | 0 |
| ... placement is down too | 0 | 3.9 / 4.2 | 0.9 | 0 |
| ... the domain has all leaders (7.5 MiB volumes) | 0 | 4.8 / 5.0 | 4.7 | 0 |
| ... the domain flaps (7.5 MiB volumes) | 0 | 0.8 / 0.9 | 0.9 | 0 |
| ... 65% written | 0 | 0.8 / 1.2 | 0.8 | 0 |
| ... 70% written | 0 | 0.7 / **15.7** | 0.5 | 8 |
| ... fully written | 0 | 15.7 / 15.7 | 1.0 | 62 |

With all leaders lost, reads took 4.7, 5.9 and 6.2 s in three runs: about 3 s for the elections, and 3 s until the new controller declares the servers down.
In the flap, the unaffected volumes stalled for up to 1.5 s, which misses their target of 1 s.

### The region model

`bulkhead-region domain-loss --writers 1 --instant-warm-up`, one seed each. It charges 18,000 commits a second for 600 servers, because the real controller
committed 33,139 failovers in 1.8 s. The runs with 120 servers have 28,000 volumes, a fifth of that rate, and an outage of 60 s.

| Servers | Run | Lost both | Stall p50 / p99 / maximum, s | Over 30 s |
|---|---|---|---|---|
| 600 | Half written, members reserve their size, no labels | 14,381 | 297 / 300 / 300 | 82% |
| 600 | ... with labels | 0 | 297 / 300 / 300 | 82% |
| 600 | **... with labels, thin members and a standby for every volume** | 0 | **3.7 / 7.0 / 7.5** | 0 |
| 120 | The same | 0 | 3.9 / 7.3 / 7.8 | 0 |
| 120 | ... 70% written | 0 | 4.0 / 7.6 / 54 | 0.4% |
| 120 | ... fully written | 0 | 57 / 60 / 60 | 77% |

In the third run, placement's longest turn took 0.55 s of processor time. In the 120 s after the return it sent 5.3 TB, or 2.4% of the affected data. Then 15 servers were still
overcommitted, and 24 pairs shared a domain.

**The target of 5 s at p99 is missed, and the controller is the limit.** A third of the volumes need a failover and two thirds a cutover, which is 140,000 commits, or 7.8 s.
A cutover from the mirror that needs no failover before it would save a third of them.

**70% written is beyond the limit.** The survivors must hold 1.5 × 92% × 70% = 96.6% of their capacity, and a disk admits no thin member into its last 4%.
With credits and uneven disks, the limit was about 65%, until [that reserve went](thin-provisioning.md).

## Wrong guesses in the scenario

- **SIGKILL is no power loss.** The kernel resets the connections, and reads resumed in under 0.1 s. The scenario now cuts the hosts off first.
- **Small volumes distort the fill.** A standby takes at least 1 MiB of provisioned space, so only 78 of 172 volumes of 2.5 MiB got one. A credit takes 1 MiB too, so with
  7.5 MiB at 70% written, 38 of 69 writers waited. The volumes now have 64 MiB, and most of their written share has one block in each chunk.
- **The copy limit that makes the floor exceed the outage would take three times as long to build the standbys,** so they are built under the default budget.

The model's clock could run backward when a server returned, because a grant answered a report from before its outage. It now checks that it never does.

## The longest stall at 70% written

One seed had a maximum of 12.7 s. On later code the same seed had 3.7 s, and 20 s with a warm-up of 30 s. A trace of that run showed every standby current at the fault, and eleven disks that were up to 111% full of members and standbys.
The model creates a volume with all of its data and evicts nothing for it, and the first standbys were planned during the fill. Promotions on those disks evicted the standbys of other degraded pairs, which then needed whole copies.

| Change | Maximum, s: seeds 1, 2 and 3; seed 2 with the short warm-up |
|---|---|
| None | 3.7, 3.7, 8.0; 20 |
| A whole copy prefers a disk on which it evicts no standby, and the model refuses a new standby that does not fit | 167, 300, 300; 300. A few volumes had no target. The refusal was dropped |
| That preference, and the model creates all volumes before the first standby | 3.6, 3.6, 3.7; 44 |

The preference was not measured by itself. The last figure was not traced, so the long tail is not shown to be gone. Placement still does not move a standby off a disk whose members have grown, until its copy fails there.
