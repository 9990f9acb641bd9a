# Where the time goes when a zone loses servers

**The question for separate machines.** When a server or a whole domain of a full-size zone stops, how far is the write stall from what the hardware needs, in which phase is the rest spent, and
are the machines busy or waiting meanwhile? One machine cannot answer it: its 1,000 servers share 32 cores and one disk, and its volumes are 0.8% written. Zones share nothing that
takes part in a recovery, so one zone of the stand-in's three answers it.

## The run

Commit e3d604da, once. 333 one-core virtual servers in three domains, with a `bandwidth` of 500 Mbit/s and the default budget and caps. They held 13,320 fully written volumes of 64 MiB, at 92%
provisioned, which are too small for standbys. Twenty-four machines applied 36,800 IOPS to 15% of the volumes, which is about as many writers as the survivors' spare space can take. One server was
paused with SIGSTOP for 25 s, and then the 111 servers of a domain for 150 s, all within 0.2 s. The control hosts stayed up. No read was wrong, every written block was read back, and the zone was healthy afterwards.
The replicas were not compared, and the recovery traffic was not metered. The network is tunneled through the machines' own cores, and their speeds differ.

`python3 -m scenarios.machines phases` makes the table from the records of the steps `usage`, `monitor`, `events` and `load`. A **source** is the surviving member of a volume with a writer, and
finishes a phase with its last such volume. Times are seconds from the fault. Grants are sampled about every 0.6 s.

| | One server | One domain |
|---|---|---|
| Writers; sources | 14; 14 | 1,316; 220 |
| **Time until the last write resumes** | **3.6** | **67.7** |
| **The limit** | **2.2** | **23.7** |
| ... counted as | Detection 1.1, and 64 MiB at the server cap of 59 MB/s | Detection 1.1, and 88 GB at the budget's 3.9 GB/s for copies |
| ... without the budget and caps | 1.9, at the 87 MB/s below | 11.9: the busiest source has 14 volumes |
| Detection: half, 90%, last | 1.1, 1.1, 1.1 | 1.0, 1.1, 1.2 |
| Failover, of sources | 1.1, 1.1, 1.1 | 1.2, 1.3, and 50.5, when a survivor was reported as slow |
| Last copy granted, of sources | 1.1, 1.1, 1.1 | 39.2, 44.7, 63.8 |
| Last cutover, of sources | 2.1, 3.3, 3.6 | 41.7, 48.2, 67.7 |
| Writes resume, of sources | 2.1, 3.3, 3.6 | 41.8, 48.2, 67.7 |
| The long tail | 0.3 | 19.5 |
| Write stall of one volume: median, p99 | 2.0, 3.6 | 23.7, 49.5 |
| Read stall of one volume: median, p99 | 0.14, 1.1 | 0.27, 1.3 |
| Sources until the 90%: computing (before the fault) | 42% (30%) | 39% (27%) |
| ... of which in the server's process | 15% (10%) | 13% (9%) |
| ... withheld by the hypervisor | 9% (6%) | 12% (11%) |
| ... idle | 49% (64%) | 49% (63%) |
| ... disk busy | 19% (13%) | 23% (15%) |
| ... sending, and its share of 87 MB/s | 22 MB/s, 25% | 10 MB/s, 12% |
| Writers' time until the 90%, as placement lists it | All copying | 88% waiting for the budget, 2% for their source, 10% copying |

The hardware's rate was measured before the faults: all 222 survivors at once read 384 MiB, and sent it to another one, which wrote it with `O_DIRECT`. That took 4.6 s at the median, which is 87 MB/s, 8.4 s at
the 90th percentile and 20.8 s on the slowest machine.

## What it shows

**In a domain's loss the machines mostly wait, for a budget that is granted and not used.** From 0.8 to 42 s placement had granted all 3.9 GB/s, to 67 copies of 59 MB/s each, and the copies moved 2.0 GB/s.
So a copy held its grant for 2.2 s on average, although its bytes need 1.1 s at that rate. Two of three sources had no copy at any moment. The control plane's own steps are negligible at this size: the failovers follow the detection by 0.2 s,
and a write resumes 0.04 s after its cutover.

The earlier storm on such machines used 90% of its grants, but its server cap was 25 MB/s, which every machine could reach. The default cap assumes that a copy runs at 95% of the link beside the tenants' load.
How the other 1.1 s divide into the slower transfer, the copy's start and the return of the grant was not measured.

**The last ones were slow machines.** The last source lost 58% of its processor to the hypervisor. It had six writers, the median. Three of the four before it lost 24 to 53%, and the fourth had twelve writers.
Its last writer's copy was first seen at 64 s, ten seconds after the budget had become free, and why it waited that long was not traced. Copies are ordered by their own size, so neither a slow nor a busy source starts early.

**One server's loss is within twice the limit,** and half of the limit is the failure detector's timeout.

## What follows

1. Only a copy that exists before the failure removes the 23.7 s. That is the work on credits and streaming standbys.
2. For a fully written zone, the budget should go to more copies at lower rates once the granted copies fall short of their grants. That would bring the 90% from 48 s towards 25 s.
3. The sources with the most remaining time should be served first while the budget is scarce. That addresses the tail of 19.5 s.

## With standbys

**The question for separate machines.** One machine carries the standbys' streams only with the load cut to a thirteenth and the outage to 64 s. Does the loss of a domain meet its target with a writer on every volume,
the peak load, and handshakes and disks that are not shared? What do the standbys cost when each has a disk of its own? The burst of cutovers grows with the zone, so the run needs one whole zone of 333 servers.
A rehearsal on nine servers checks the steps first.

### The first run lost its standbys before the fault

It had 70% written, and ran each load beside a server on one core. The standbys were built under the load, at 1.6 GB/s of the 5 GB/s that they were granted, because passes yield to the tenants' latency. Write p99 rose
from 135 to 231 ms meanwhile. To save time the loads were paused twice with SIGSTOP, which may have caused some of what followed. Placement issued 49 verdicts on slow servers, and the current standbys fell from 12,900 to 2,000.
They did not return when the load stopped. At the fault 3,561 were current, and 6,100 of 8,489 writers waited for the whole 30 s, nearly all for the few targets with provisioned room.

| Cause | Evidence | Change |
|---|---|---|
| An evacuation ranks with the writers and took the whole budget, and the streams got what was left | 73 of 13,320 standbys were current in one sample | Moves leave the streams up to a quarter of the budget, and a stream may use a tenth of a link beside them |
| Evacuations filled the other disks to 87 volumes, which is exactly their capacity. A standby provisions 1 MiB, so the last member evicted all of them | The sampled disks had all bytes provisioned and 28% physical room. The eviction is inferred from the code | An evacuation leaves those MiB |
| Placement kept choosing such disks for new standbys | The standby count swung between 10,100 and 12,000, and 4 GB/s of grants moved 0.45 GB/s | It counts the MiB |
| A standby's report released the reservation of the move that was about to take it over | Found by the unit test of the second change | Only a reserved candidate releases it |

My first guess was that a physically full disk fails all of its streams at once. The disks had room. The better fix for the second row is a standby that provisions nothing, but that MiB also is its room in the manifest,
and the pool, reverts and reopening rely on the account. Creates, drains and re-mirrors could therefore still fill a disk that far, until the [limit stopped counting standbys](standbys-evicted-for-provisioned-space.md). That noise evacuates a seventh of a zone's servers is not fixed either.

### The second run

Once, with the first three changes, 50% written, and two cores for each machine with a load. The standbys were built beside the fill, in about 150 s at a budget of 100%. No server was found slow before the fault, so this run does not show
what those changes gain. [The method](runs-machines.md#the-loss-of-a-domain) has the conditions. All servers stopped within 0.03 s.

| | One domain |
|---|---|
| Writers; sources | 8,900; 222 |
| **Time until the last write resumes** | **3.2** |
| **The limit** | **1.1** |
| ... counted as | Detection 1.0, and 0.1 for about ten round trips of 2 ms and three commits of etcd. The promotions copied about 0.14 GB, which is 0.04 s of the budget |
| Detection: half, 90%, last | 0.9, 1.0, 1.0 |
| Failover, of sources: half, 90% | 2.3, 2.3 |
| Last cutover, of sources | 2.3, 2.5, 3.2 |
| Writes resume, of sources | 2.5, 2.8, 3.2 |
| The long tail | 0.45 |
| Write stall of one volume: median, p99 | 1.8, 2.5 |
| Read stall of one volume: median, p99 | Under 0.1, 2.3 |
| Sources until the 90%: computing (before the fault) | 54% (35%) |
| ... of which in the server's process | 21% (11%) |
| ... withheld by the hypervisor | 10% (8%) |
| ... idle | 36% (57%) |
| ... disk busy | 21% (15%) |
| ... sending | 3.0 MB/s (2.9) |
| Writers' time until the 90%, as placement lists it | 43% with a grant, 37% waiting for the budget, 20% in the hold-down before their first write |
| Main threads of the controller and of placement, from 0.9 to 2.4 s | About half a core each |

One source is left out of the last resumption: a volume of it had its longest stall, of under 3 s, at 17.8 s. Two of the four last sources lost over 40% of their processor to the hypervisor, and one had 49 writers, against a median of 40.
The audits of the promoted copies then read 63 MB/s on each survivor for the rest of the outage.

**The largest item that can change is the wait for a budget that nobody uses.** At 1.4 s, 5,103 writers waited for it, while 2.4 GB/s were granted and 0.02 GB/s moved. A promotion asked for 2 MiB/s, sent 16 KB on average,
and held the grant for its round trips. The stand-in's copy limit admits 340 such grants at their lowest rate, and its p99 was 6.1 s, although it sent only 83 MB in the whole outage.
A short copy now asks for no more than the budget divided by the waiting writers, down to 64 KiB/s. That was not measured on separate machines. On one busy machine, in one run each, the p99 at the medium size
fell from 3.9 to 2.0 s by this change alone, and on the stand-in from 6.1 to 4.3 s together with the others. The failovers end a second after the detection, which was not traced.

### The third run

**The question for separate machines.** At 70% written the survivors' disks end 97% full, and the only run at that fill had lost its standbys before the fault. With those causes fixed, does the loss of a domain meet
p99 5 s and maximum 10 s when handshakes and disks are not shared, and does P3 hold for the volumes that move? One machine cannot carry the streams of the peak load, and the burst of cutovers and the spread of the fill over the
servers both grow with the zone, so the run needs one whole zone of 333 servers.

It ran once, with 0db2700d, like the second run but with 45 MiB in each volume and an outage of 60 s. `check-stop` put the survivors' fill at 99%, because each member also holds a credit of 1 MiB.

**It missed, for 2% of the writers.** Of 8,804 affected volumes, half stalled for at most 1.2 s, and 90% had resumed after 2.1 s. But 214 stalled for over 5 s and 188 for over 10 s: p99 46.6 s, maximum 62.8 s.
No read was wrong, and no volume lost both members. The check of P3 covered all 8,804 and found no violation.

Those writers needed whole copies, and only five servers had room for them. Placement had issued seven verdicts on slow servers in the 90 s of load before the fault; the hypervisor withheld 13% of the average core.
A verdict moved 80 members by promoting their standbys, which is quick. But it also evicted the server's 40 standbys, and ruled out its 80 former members as the next ones. All 120 began again from nothing, on the only
servers with room, which were those evacuated before. At a quarter of a link that takes six minutes, for a verdict of 30 s. A real server holds terabytes.

| Option | Result |
|---|---|
| Issue fewer verdicts | Not tried. The waits were real, and the evacuations end them |
| Keep all standbys on a slow server | A server with a broken link would keep standbys that lag without end, because its verdict expires once it has no members |
| **Keep them for 20 s, and then those that follow the writes** | In the model, all 120 standbys of a zone are current 15 s after an evacuation, against 90 before |

A former member may report its cached copy only after a whole copy has begun elsewhere, so the sweep now also replaces a standby that has less than half of the data by a holder that lacks less than half.
The cost is that a failure during a verdict can promote a standby on the slow server, which is then moved again.

### The fourth run

**The question for separate machines.** The third run missed because verdicts on slow servers had cost standbys. Only separate machines produce such verdicts at that rate. Does the same run meet its target once a slow server keeps its standbys?

It ran once, with 0db2700d and the changes of the commit "Keep standbys through a transient verdict on a slow server". The fill failed for 39 volumes, and the load had run for 250 s before the fault, on all machines for the last 35 s.

**It missed again, by less.**

| | Third run | Fourth run |
|---|---|---|
| Verdicts before the fault, of which for a slow disk | At least 7, and 0 of those | 14, 6 |
| Current standbys at the fault | 12,719 | 13,218 |
| Affected volumes | 8,804 | 8,960 |
| Write stall: p50, p99, maximum, s | 1.2, **46.6, 62.8** | 1.8, **21.8, 68.8** |
| Writers over 5 s; over 10 s | 214; 188 | 183; 121 |
| Read stall, maximum, s | 2.8 | 3.3 |
| Unaffected volumes: write stall p99, maximum, s | 2.4, **3.6** | 1.6, **50** |
| Volumes that the check of P3 covered; violations | 8,804; 0 | 8,200; 0 |
| Volumes without two identical replicas afterwards | Not compared | 0 of 13,320 |
| Busiest second of the recovery traffic that the servers sent, of the budget | 58% | 70% |

No read was wrong in either. After a peers' verdict the current standbys were now back within about 20 s. The machines differ between the runs, so the lower p99 does not prove a gain. The maxima are volumes that waited until the domain returned.
Most long stalls were again whole copies into five servers that had been evacuated, which had the only room. A server with a slow disk still loses its standbys, but two of the five had only a peers' verdict, and why they had room was not traced.
Two unaffected volumes stalled for over 30 s, and `recovery status` listed five writers as `target_busy` with nothing left to send. Both are [traced below](#the-open-questions-of-the-fourth-run).
A listing that begins just before the fault already shows promoted members, so the fourth run's affected volumes are those of the last two listings, and its check of P3 misses 760 of them.

**What follows.** At 70% written, volumes of 64 MiB leave room for one more volume on each survivor, so any unevenness ends in whole copies through a few links. `check-stop` said so before both faults: a fill of 99%, and about 100 writers
that would wait. The model meets the target at that fill because it has no slow servers, and credits of 0.5% instead of 1.6%.

### The fill up to which the target holds

**The question for separate machines.** Up to which fill does the final code meet p99 5 s and maximum 10 s? The runs above met it at 50% written and missed it at 70%, and all lacked two later changes: standbys
survive on fully provisioned disks, and a full disk is unloaded. The misses came from verdicts on slow servers and from the spread of the fill over 222 survivors, which neither one machine nor the model produces,
so each run needs the same zone of 333 servers. The first has 62% written. The second has 70% if the first meets the target, and otherwise 50%.

Both ran once, with 599e6f80, one after the other on the same machines and on new disk files. The volumes held 40 and 45 MiB, no fill failed, and the fault came 130 s after the loads were started. The rest was as in the fourth run.

**The target holds at 62% written, and not at 70%.**

| | 62% written | 70% written |
|---|---|---|
| `check-stop`: fill of the survivors; volumes that could not be copied | 88%; 2 | 99%; 165 |
| Verdicts before the fault, of which for a slow disk | 5, 1 | 9, 0 |
| Withheld by the hypervisor before the fault | 9% | 11% |
| Current standbys at the fault | 13,212 | 13,180 |
| Affected volumes | 8,855 | 8,925 |
| Write stall: p50, p99, maximum, s | 1.8, 2.6, 8.9 | 1.8, **5.2, 35.2** |
| Writers over 5 s; over 10 s | 1; 0 | 126; 32 |
| Read stall, maximum, s | 2.5 | 5.0 |
| Unaffected volumes: write stall p99, maximum, s | 1.0, **2.8** | 2.0, **4.9** |
| Volumes that the check of P3 covered; violations | 8,854; 0 | 8,915; 0 |
| Volumes without two identical replicas afterwards | 0 of 13,320 | 0 of 13,320 |
| Busiest second of the recovery traffic that the servers sent, of the budget | 71% | 66% |

No read was wrong, and no volume lost both members. At 62% the margin of the maximum is small, and one volume set it: a whole copy at 5 MB/s, of a grant of 59, between two servers that each got a verdict for a slow disk during the run.
No other writer stalled for over 5 s. `check-stop` refused that stop too, for two volumes, although no writer waited for the domain.

At 70% no writer waited for the domain either, unlike in the third and fourth runs, and the controller logged no wait for disk space. After 6 s, 42 long copies were left. Eleven of them had one target, which had been evacuated, and two sources had 13 others.
The machines differ from those of the fourth run, so the p99 of 5.2 s against 21.8 s does not show what either change gains.

### The open questions of the fourth run

**The unaffected volumes waited for disk space.** Both had their primary on one survivor whose disk was full, and the controller logged `disk_space` for them and for five more volumes there.
They resumed when the returned domain took replicas off that disk. This is the [full survivor that was not unloaded](full-survivor-is-not-unloaded.md).

**The writers with nothing to send had a wrong rank.** The guess was that `plan_task` refuses a promotion because whole copies saturate its target. It does, but only if they rank first, and a short copy should precede them.
The fourth run kept no entries of the queue, so the run at 70% recorded them every 3 s. Three of its five longest stalls were short copies that the queue listed behind whole ones.

| Entries | Cause |
|---|---|
| One had 256 KiB left and a former member as its target. It was `target_busy` for 31 s, in the middle of the whole copies | When `plan_task` gives an assigned task another target, the task keeps the rank of its old copy. Only a report of progress corrects it, and a copy without a grant makes none |
| Two had no target and at most 256 KiB left. They were `source_busy`, at the end of the queue, for about 20 s | The tenant weight multiplies a short copy's 1 MiB by up to 90 in a queue of 9,000 volumes of one tenant, which is more than a whole volume of 45 MiB |

The causes are inferred from the queue's order and the code. The last two writers ended with whole copies, so their standbys had been evicted meanwhile or were never usable.
Neither cause explains the longest stall, which was a whole copy.

The planner now ranks a task again when its remaining bytes change in a pass, and a short copy ranks as at most a quarter of its volume's data. That limit applies only to small volumes in long queues.
Each change has a unit test that fails without it. Neither was measured on separate machines.
