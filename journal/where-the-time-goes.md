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
and the pool, reverts and reopening rely on the account. Creates, drains and re-mirrors can therefore still fill a disk that far. That noise evacuates a seventh of a zone's servers is not fixed either.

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
