# Six principles for the recovery policy

The policy had grown one rule for each run that went wrong: ten classes, seven estimates of whether a
peer would return, and a ranking of the whole queue several times a second.
`grep -hE 'constexpr .* k[A-Z]\w* =' src/placement/* | wc -l` counted 106 constants before this
change, 50 after it, and 52 with the planned moves and forecasts that followed. Snapshots added two. `Policy` went from 16 fields to 15,
and has one more for the number of standbys. Some constants went because several
timers now share the four of `timing.h`. [The manual](../docs/internals/recovery.md#the-policy) has the result.

## What replaced what

| Before | Now |
|---|---|
| Two copies in 330 s, with four exceptions | Nothing. A relay serves writers whose members are both up, and a returning member costs a delta |
| Blame, outage counts, copy failure counts and a weighted penalty | One count of failed links, and the time of the last outage |
| A probe budget, a probe count and a probe rate | One probe for each source, at 1/32 of an equal share |
| Ranking by size / (1 + wait / 60 s), recomputed | log2(size) + start of the wait / 180 s, which never changes |
| One ready list, with cut-offs after 32,768 busy tasks and 32 busy searches | A list for each source, merged by a heap |
| Polling of every blocked task, and rechecks of every report | A node's change updates the tasks that miss it. Only a lack of space is polled |

The guard against a volume that crashes its servers stayed, as one count and one delay.

## Region model, one seed, no standbys

| Scenario | Figure | Before | After |
|---|---|---|---|
| `mass-loss` | Mean stall | 74.0 s | 76.6 s |
| | Exposure, million volume-seconds | 26.9 | 23.2 |
| | Writers still queued at the end | 22 | 8 |
| `link-flap` | Mean stall | 15.3 s | 15.0 s |
| | Copied | 40.8 TB | 40.7 TB |
| | Most copies of one volume | 2 | 3 |
| `link-cut`, 6,000 servers, 1.4 million volumes | Scheduler cores, over the minute | 0.88 | 0.66 |

The cores were measured on a busy machine, and the model now sends inventories four times as often, as
real servers do. Spacing periodic work at 2 microseconds for each item gave 1.09 cores, because a
planning pass misses the processor's caches; 8 gives the figure above.

The exposed class's 10% and the larger server cap were not measured apart. The model has no relay, so
its `link-flap` is the case in which every writer must be copied. The model leaves out the parsing of
reports, which omitted lists save.

## Load made healthy servers slow

Six `fio` jobs of 4 KiB writes at a queue depth of 1,024, on four local servers, had one server
evacuated within 20 s. The first guess was the disk's own detector, but the log said that its peers had
reported it: their pings queue behind the writes. The server mirrored far less than the 20% of its
bandwidth that counted as busy. Options:

| Option | Outcome |
|---|---|
| Compare its throughput with the other servers' | Under even saturation and under a gray failure with a light load, the ratio is 1 alike |
| A fixed floor for the whole server | A production server's normal 20 MB/s would excuse a lossy link |
| A floor for each complaining peer, or a backlog in its own store | Chosen. A slow link carries little, and a slow disk resigns by itself |

The disk's detector had the same fault, which a unit test shows. It now subtracts the work done
during a wait.

## Details and rare cases

- A full zone refuses at once, or within a second just after a delete, whose space may not have been reported yet. A request that fails
  releases its reservations, and the first segment of a volume is placed only if the zone has room for all.
- Once a server has been low on space for snapshots, it fills no disk beyond 95% for that. When no server has space for a volume but the
  zone has, other volumes move away from one server in that volume's class, if they fit elsewhere. Those that fit into a server's average
  free space are preferred. The last 2% of the zone's space, and what waiting writers need, is for the first two classes.
- Three minutes of waiting halve a volume's apparent size, and each queued volume of the same tenant and a similar size adds 1%. A source
  with a quarter of the longest queue doubles it. The target is the server that lacks the least: one with a standby, an interrupted copy or
  a former member's copy. A degraded volume's copy changes to a server that returns and lacks less than half of what remains.
- It is impaired while it is silent or most of its links have failed, and flapping if that recurs within two minutes. The member with fewer
  failed links is the source, and healthy servers are preferred as targets. A copy from or to an impaired server is a probe: a source runs
  one at a time, at a negligible rate, until the target answers.
- A disk is slow when operations wait over 100 ms longer than the work that it completes meanwhile would take at 200 operations or 20 MB a
  second. The bytes of its outstanding writes count as such work, because writes that share a flush complete together. A server is also slow
  when two peers report long waits. One slow link suffices if the server's round trip to placement is 50 ms longer than that of the other
  end. Load explains such waits if the server mirrors 4 MiB/s for each of those peers or 20% of its bandwidth, or has 4 MiB queued for its
  disk.
- What remains periodic is spaced in proportion to its cost. Standbys are planned in slices of about 20,000, which take turns and have equal
  parts of the bandwidth. Waiting writers are planned at once, and get the bandwidth that a slice holds at its next turn.
- The evacuation of a slow server does not fill a disk that far, but creates, drains and re-mirrors can.
- None starts in the space of the members' credits.
- If the bandwidth for standbys is short, each busy one first gets the rate of its volume's writes, and only then a reserve for bursts.

- **A volume that may crash its servers.** If four of a volume's earlier servers are all still down, its own requests may be crashing them. Each further copy of that volume then waits 60 s.
- **The background class.** Pairs that share a failure domain move, and rebalancing starts, after 60 s without a degraded volume. Standbys leave half of the class's rate to moves that have started.
  Writers leave the exposed class 10% of the budget and of each link.
- **Aging.** Three minutes of waiting halve a volume's apparent size.
- **Impaired servers.** A server is impaired while it is silent or most of its links have failed. The member with fewer failed links is the
  source, and healthy servers are preferred as targets. A copy from or to an impaired server runs at a negligible rate, as a probe, until the target answers.
- **Slow servers.** A disk is slow when operations wait over 100 ms longer than its work would take at 200 operations or 20 MB a second. A server is also slow
  when two peers report long waits that its load does not explain. If over a tenth of the servers look slow, and more than one, the zone is overloaded and none is moved.
  A mirror is replaced like a lost one once it reports a hung disk and has answered no write for 3 s.

**Reconnection.**

A link between two servers is suspected after 0.5 s of silence. When two of its links have failed, a server probes all of them. What happens after 1.5 s depends on who waits:

| Link | During the outage | After the heal |
|---|---|---|
| With a waiting writer | Closed. A server's links of this kind share about 8 connection attempts a second | The first link that recovers retries the others at once, and they resume their TLS sessions |
| Idle, while others have failed too | Stays open, and the kernel retransmits once a second | Resumes within 1 s, without a handshake or a rejoin |
| Any other, and every idle link before Linux 6.15 | Closed. Retries within 0.5 s, and more slowly beyond 15 failed links | Reconnects at the next retry, or when the peer does |
