# What separate machines showed

One machine shares a clock, a page cache and a network stack. The figures from 60 and from 1,000
servers are in [their own entry](machine-figures-before-the-relay.md), and the current ones in
[the method](runs-machines.md). The deployment worked as documented on the
first try, with addresses and with host names; the package and the systemd units were not used.

## A busy server was taken for a slow one

Filling the volumes saturated the servers' links. Mirrors took over 100 ms, two peers reported each,
and placement began to move all their replicas. The rule that ignores a zone in which a tenth of the
nodes look slow did not help: the reports came for one or two nodes at a time. Without any fault, the
three zones copied 10.0, 6.5 and 12.2 GB in the next minutes, the later rebalancing included.

| Option | Outcome |
|---|---|
| A longer threshold than 100 ms | Not tried: it would hide the 150 ms delay that must be detected |
| Compare a node's throughput with the zone's median | Not tried: under a light open-loop load a slow node carries as much as the others |
| Ignore the peers' reports while the node mirrors 20% of its bandwidth | Chosen. The same fill copied under 0.02 GB in all |

The second fill ran on a later commit, so the gain is not this change's alone. A server that turns
slow under such a load is evacuated up to 12 s later. A slow disk, a delay and packet loss under the
normal load were still detected. The rule does not help servers that share a saturated machine: at
1,000 servers on 30 machines, zones without a fault still moved hundreds of volumes.

## A mass verdict deposed the controller

On an idle 8-core machine, `controller-scale` with 6,000 servers and 1.4 million volumes never got
all servers connected. When its grace period ended, the leader declared every silent server down in
one tick, at about 0.7 ms each. It missed its renewals for over 1.6 s, the standby took over and did
the same, every 3 to 20 s. On the shared machine this had been blamed on a starved processor.

A tick now judges servers with at most 20,000 replicas, and leaves the others to the next ones. The
leadership then did not change once, but **the servers still had not connected after 120 s**: they came
up at a few per second. The eight cores, shared with 6,000 synthetic servers and etcd, had a load
average of 9, so either side may be the limit. 3,000 servers connect in 9.5 s.

## Simulator sweeps

| Build | Seeds | Failed |
|---|---|---|
| 8f4c1b7 | 200,000 from 2000001 | `fenced_io` 2095953; `io_error` 2164391 |
| b4efcba | 120,000 from 3000001 | `leaked_space` 3031691, 3080167, 3107252 |
| 33824ef with the change of dc92e03 | 1,000,000 from 1 | `early_acknowledgement` 340112; `lost_write` 773168; `fenced_io` 196775, 203591, 992943; `leaked_space` 3471, 69136, 103946, 188987, 277132, 490765, 548954, 551577, 662315, 727926, 896365, 936220, 943064, 963482, 999729 |

Seed 773168 was a wrong answer. A sealed source with a complete candidate repaired a bad block from
its former peer, which was ahead by an unacknowledged write. The new pair then had equal sequence
numbers and different data, and a read returned that write before a failover and not after it. A
sealed replica now installs no repair, and asks again in the next epoch.

Seed 340112 lost one of a write's two copies. A primary logged sequence 29, which its mirror never got.
Its disk went back to 28, the pair rejoined, and a new write took sequence 29. The disk then went back
to the image with the first 29. Rejoin compares only sequence numbers, so it took the old write for the
new one, which was acknowledged. A suspect replica with uncommitted writes is now stale, and a restarted
node waits for the controller's check before it rejoins.

[simulator.md](simulator.md#error-markers) has the causes of the `leaked_space` and `io_error` seeds. In
196775 and 203591 the fenced client succeeds within 0.4 s of an old-disk fault: the disk had probably
forgotten the detach and rejoined before that check.

## Fuzzing

The four fuzz targets ran for 8 minutes on 4 cores each at b4efcba, without a failure: 198 million
inputs for `frames`, 135 million for `nbd_connection`, 86 million for `disk_records` and 2.8 million
for `node_messages`. The inputs were random, without coverage guidance or sanitizers.

## The second run on 60 servers

The first run's scripts were lost, so `scenarios/machines` now holds them. What made the run fit 17
minutes: each server fills and verifies its own primaries over loopback (90 s for 161 GB), the phases
wait for each other through the volumes' attachments, and the zones have their faults at the same time.
The price is that a zone gets no time to rebalance between two faults.

### Mistakes of the method

| Symptom | Cause | Change |
|---|---|---|
| In a rehearsal, 79 reads found zeros in filled blocks | The load had force-detached the volumes of a fill that was still running, and that fill had reported the errors | No forced detach; a phase waits for the previous one |
| P3 counted 442 writes | The servers that were cut off still reached each other, so a pair among them had two copies | Only pairs across the fault are checked |
| P3 still counted 8 writes of two volumes | They were acknowledged 4 to 20 ms before a listing began, by another machine's clock, and the next listing showed their cutovers. The clocks agree within tens of milliseconds; the offset was not measured | A margin of 0.1 s. The check then passes for 249 cases, and finds 1,158 writes if told that a healthy server was lost |
| The first run's heal took 2.3 s | The time for the heal to reach the machines was counted, 0.5 to 0.75 s in this run | Probes time each link |
| The one-way partition missed a target of 18.3 s | The floor left out the targets' caps, and only four servers had room | The floor includes them: 23.5 s, so the target is 30.9 s |

### A rejoin lost its race with a full copy

In a rehearsal on five servers, a fill saturated one server and eight of its volumes fell out of sync.
Both members were up, but the volumes were replaced by copies, one or two at a time, and three still
waited after 13 s. Eight volumes also moved in the fill of the 60 servers. The servers do not report what a
rejoin lacks, so the cause is inferred: the fill has writes of 1 MiB in flight, and the rejoin share of a
40 MB/s server is 200 KB/s. One such write takes 5 s, and a copy of the whole volume 3.4 s.

| Option | Outcome |
|---|---|
| A larger rejoin share | Not tried: it is taken from the copies of every zone, at all times |
| `placement` grants a rate for rejoin | Not tried: a new message and a new account in the ledger |
| Pause the copy while its volume catches up | Not tried: over a slow link the catch-up would hold up the copy that ends the stall |
| The catch-up spends the copy's token bucket, 1 ms ahead of the copy | Chosen. The copy loses only the bytes that the catch-up sends. In simulated time, 2 MiB take 205 ms instead of 390 ms with a grant equal to the share |

It was not measured on separate machines. It does not help if the copy's source is the member that is
behind. The source is the primary unless its server has had failures, so after a flap it often is.

### API latency

At 500 calls/s in a zone the median is 23 to 28 ms, with or without a sick zone beside it, and 9 ms at
200 calls/s. The guess was that the standby controller, which reads every transaction from the same etcd
member as the leader, overloads that member. One zone on two-core hosts, one run of 10 s each:

| Variant | p50, ms | p99, ms | Busiest etcd member, cores |
|---|---|---|---|
| Unchanged | 24.6 | 46 | 0.80 |
| Each controller prefers its own host's member | 22.6 | 49 | 0.70 |
| One partial transaction in flight for each priority, not two | 23.0 | 43 | 0.70 |
| Both | 23.8 | 63 | 0.63 |

Neither change shows a gain beyond the noise, so neither was kept. The cause of the median is open.

### The flap is limited by space

The first run's guess was right, at least for 60 servers. The stable servers were full after 100 s. From
then on all moves but a few went from one flapping server to another, 27 of them for writers in the whole
flap, which then waited with `migration_limit` for up to 59 s.

## Not fixed after the first run

The simulator's seeds are explained in [simulator.md](simulator.md) and
[replication-protocol.md](replication-protocol.md), and the storm in
[thousand-servers.md](thousand-servers.md).

- **The heal takes over 1 s.** About 1 s of the 2.3 s is the time for the heal to reach all machines,
  which was not measured apart from the reconnection backoff of up to 500 ms.
- **Writers wait through a flap of 1,000 servers** with the budget unused, mostly for `target_busy` and
  `migration_limit`. The 7 connected machines have about 1,640 free slots for 1,666 writers, so
  writers probably move to servers that flap again. This was not confirmed.
- **API p99 is 62 to 64 ms beside a sick zone.** It is 38 to 59 ms without one, at a fifth of the rate.
- **Placement logs no verdict on a slow server,** so the first finding had to be read from its queue.

## Rehearsals with the relay and delta copies

Each figure is from one run. The first three rehearsals ran a build just before 36d9a8c.

### A slow server with one peer was never evacuated

In the `large` size a server may hold one volume. A verdict needed two peers, so 150 ms of delay went
unjudged for all its 50 s, and so did 30% loss, with stalls of up to 7.5 s. With segments the same servers had
several peers and were judged after 4.0 and 5.3 s.

| Option | Outcome |
|---|---|
| Let one peer suffice | Not tried: a primary with a slow link finds its healthy mirror slow |
| Use the wait for a lease as the second witness | Written and dropped: the controller batches leases, so that wait is not the network's |
| Count long waits for grants | Not tried: at two reports a second, the score would take 24 s to rise |
| Grants state how long placement held the report, and the server reports the remaining round trip | Chosen. A slow link counts against the end whose round trip is 50 ms longer. An overloaded placement delays both ends alike |

### Silence cancelled the evacuation of a lossy server

With segments, one of eight pairs was still on the lossy server after 60 s. Each time that the server missed
its reports, it lost its verdict, its moves were cancelled, their candidates evicted and a cooldown of 5 s began.
The first guess was that each rejoin ended the copy, and the cooldown was removed. The region model showed
no difference (7 rounds of the test either way), because a running move outlives a rejoin, so that change
was dropped. Moves now continue while their server is silent: 7 rounds instead of 8.

### A fill broke the links of two slow machines

Fifty servers each wrote 16 requests of 1 MiB at a time. These gathered at the two slowest machines, where each
of 40 links then took over 0.5 s for one request. A ping waits behind the data, so the links counted as failed,
rejoins at the standing rate were slower than copies, and writes stalled for up to 22 s. No data was lost. **This
is not fixed:** a receiver would have to answer while a frame is still arriving. The fill now uses 256 KiB, with
which 68 servers copied nothing.

### A grant that a machine cannot use is not reassigned

With the default cap, ten copies held the whole budget at 38 MB/s each, and one-core machines under
tenant load delivered about 27 MB/s: 66% of the budget over `isolation-flap`, and a `mass-loss` stall of 75 s
against a target of 62 s. Copies granted 10 MB/s used 98% of it, and those granted 25 MB/s about 95%, so the limit is the
machine and not the start of each copy. The runs now set the cap to 25 MB/s. **Not fixed:** placement could lower a
grant to what its copy achieves.

The same run scaled `bandwidth` down to 40 MB/s, which also scaled the relay's window to 100 KB. The
hottest volumes then stalled for 1.5 to 2.0 s in `link-flap`. The runs now state 1 Gbit/s and scale the budget.

### API latency is etcd's commit time

On these machines one idle etcd transaction takes 6.1 and 8.5 ms at the leaders of two zones, and 8 to 13 ms
at the followers. Every call waits for the batch in flight and then for its own, and a detach commits twice.

| Variant, at 500 calls/s in a zone | p50, ms | p99, ms | Detach p50, ms |
|---|---|---|---|
| Two-core control hosts | 27 | 65 | 46 |
| Four-core control hosts | 27 | 65 | 47 |
| etcd's leader moved to the first member, two and four cores | 25, 28 | 65, 72 | 43, 47 |
| 50 calls/s, two and four cores | 17, 21 | 31, 42 | 26, 32 |

The other four calls have a p99 of 41 to 54 ms. Answering a detach before its second commit was not tried.
Beside a sick zone the p99 was 55 and 59 ms, and no second exceeded 68 ms, so the spikes of 530 ms on the
stand-in belong to its shared processors.

### Mistakes of the method

- Recovery was paused for the read-back while the naive policy still had waiting writers. Its load never
  ended, and the run had to be repeated.
- A standby counted as a surplus replica.
- `copied_bytes_total` omits the copies that the controller grants while placement is down: it rose by 67 MB while
  the meters counted 17.7 GB. That is not fixed.

## The final runs

### The upgrade refused every disk that stored 4 GiB

In the first rolling upgrade from 48ff492, the three servers that stored 4 GiB did not start again: a block of the
manifest had "no intact copy". Those with 2 GiB started. Two of the three held one volume, which was unavailable,
because the script, unlike `server restart-all`, went on after a failure.

Format 2 keeps a directory's entries in the manifest's root. Decoding 1,024 of them filled a block of the new array,
and recovery then looked for that block on the disk. The fixture of format 2 is too small to fill one, and the unit
test of the conversion did not run recovery. Recovery now reads only the blocks that the decoded root names (a6b9bf9).
The three disks then opened, and the upgrade was repeated from the start. A fixture with 6 GiB of chunks now covers it.

### Left open

- **A source with many waiting writers finishes last.** In `mass-loss` the copies ran at 2.1 GB/s for 40 s, and then
  tailed off for 50 s. Ranking a copy also by its source's backlog should shorten the tail. It was not tried.
- **`link-cut` misses its target with 625 writers on a client thread.** The median stall was 0.8 to 3.7 s, by client machine. The
  client's handshakes with about 700 recovery ports are the likely cost; they were not profiled.
- **1,065 healthy volumes were listed as stalled** for at least 13 s before the link cut, while placement knew of no degraded one.
  The controller keeps a client's stall report for 30 s. The fill's processes had just exited without detaching, probably
  before they reported the end of their stalls.
- **Listing is slow under contention.** When 24 machines each listed 13,333 volumes through one API instance, some pages named the
  zone as unreachable, and the loads needed about 35 s to start.
- **The storm ran out of machine time** before `verify` and `digest`.
