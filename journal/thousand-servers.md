# What broke on the way to 1,000 servers

All runs are the stand-in of `docs/internals/scenarios.md` on one 32-core machine that builds and other tests
shared, at load averages of 80 to 250. Each figure is one run, so small differences mean nothing.
No run gave a wrong read, a divergent replica, or a violation of P3 or P4. What broke was cost and
policy.

## Fitting the machine

- **The log.** Three 16 MiB segments per server are 48 GB in all. `log_size_limit` makes it 6 GB.
- **The measuring processes starved first.** At load average 133 the load generator dropped 42,746
  arrivals, the quiet write p99 was 850 ms and the API's p99 330 ms. With a higher scheduling
  priority for the generator the write p99 was 7 ms; with one for the control plane too, the API's
  was 40 ms. A profile of the servers is flat: 44% kernel, 21% TLS, mostly cold caches.
- **One bandwidth cannot scale both copies and rejoin.** Volumes store 1/10,000 of real ones, but
  writes in flight have their real size. The link scenarios keep 1 Gbit/s and shrink only the
  copies' part of the budget. The first attempt forgot rejoin's 4% burst allowance, left the copies
  nothing, and "met" the limit of two copies per volume with none.

## Idle processor time

| Change | Servers | Cluster |
|---|---|---|
| Start | 2.3 cores | 3.2 |
| Ping 8 links per sweep instead of all 64, until one fails | 1.46 | 2.3 to 2.6 |
| Heartbeat and report timers fire together; placement confirms its leadership half as often | 1.42 | 2.3 to 2.9 |

The second change is within the noise. The target of 2 is missed: 6 messages a second and their
answers cost 1.4 cores, and three control planes cost 1.

It is no artifact of measuring too early: seven 5 s windows after the creates read 2.7 to 3.4 cores
without a trend. The profile has no busy loop. It is wakeups with cold caches and `sendmsg` through a
veth pair and the router, about 170 us of all processes' time per message, and it grows with the other work on the
machine. Nine etcd members take 0.5 to 0.7 cores for about 70 requests a second at any cluster size,
which is most of what the small cluster reads; `GOMAXPROCS` of 1 or 2 changed nothing. (Side by side, 1 gave 0.31 cores instead of 0.40, and `GOGC=800` nothing.)

The heartbeats' interval is part of the write stall, so the other messages were halved instead, in
alternating runs at load averages of 95 to 157:

| Variant | Cores in 5 s windows: median (range, count) | Cost |
|---|---|---|
| As it is | 3.0 (2.5 to 3.4, 6) | |
| A lease for every second heartbeat | 2.6 (2.1 to 3.0, 3) | A lease has 300 ms left at its renewal instead of 550 |
| And one report a second | 2.4 (2.3 to 2.8, 6) | A server that is 0.5 s late is silent for `placement`, instead of 1 s |

Neither was kept: they spend slack and still miss the target. Nor is the cost an effect of spreading
over 32 cores. Confined to two, which other work shared, the cluster saturated them and its servers lost
the controller.

## Copies under flapping links

The budget allowed about 5 copies a second, and 1 finished.

1. Peers' waits during short outages made flapping servers look slow, so 160 moves went on for 30 s
   after the heal. A 5 s observation window had hidden that; it is now 45 s. Placement now gives no
   such verdict in a correlated failure.
2. Only links with writers failed promptly, so flapping servers were chosen as targets. Placement
   now blames the end with more failed links. Result: 293 copies in 5 minutes, still 1 a second.
3. Polling the queue showed the whole budget in use, by copies that were preempted within a second.
   Wrong guess: abandoned candidates looked finished, because a partial chunk counts as stored.
   That was true, and correcting it gave 257 copies.
4. A new task started with no tenant charge, while running ones carried 1% of all that the tenant
   had been served. Every newcomer therefore preempted. With the charge, a one-minute flap
   finished 213 copies instead of 125.

## Reconnection

With all 64,000 links cut, connection attempts took 24 cores, and after the heal the writers'
handshakes queued behind all others: p99 3.5 s. Links without a waiting writer now back off in
proportion to the number of failing links, and those with one retry four times sooner. The
simulated unit test shows at most 40 attempts a second per server instead of 128. `link-cut` was not
repeated at this size. The price is redundancy for idle volumes: 3.5 s after a heal instead of 0.9 s.

### Keeping idle connections

Repeated, `link-cut` collapsed: the servers took 24 cores during the cut, etcd starved, the controller
lost its term, and the zone could not list its volumes for 60 s. The flap's heal had a p50 of 0.90 s
and a p99 of 1.10 s. So narrow a distribution is not the backoff, which was the first suspect, but
12,000 handshakes that share the processors and finish together.

| Change | `link-flap`, 75 s: heal p50 / p99 | `link-cut` |
|---|---|---|
| Start | 0.90 / 1.10 s | Collapses |
| Idle links stay open; recovery links resume the replication link's TLS session; two failed links probe the rest | 0.25 / 0.59 s | Collapses |
| Awaited links share 8 attempts a second | | 12 cores during the cut; heal p99 2.06 s; 0.51% copied (1.18% before) |

The second row's run also had a higher priority for the load generator, and the third's for the control
plane, so the gains are upper bounds. The three changes of the second row were not measured apart.

- **An open connection costs nothing in an outage** if the kernel caps its retransmission timeout
  (`TCP_RTO_MAX_MS`, Linux 6.15). The pair stays in sync too, and full redundancy returns 1.8 s after
  the heal instead of 3.5 s. Without the cap a 52 s outage could last 90 s and outlast the hold-down,
  so older kernels still close the link.
- **Awaited links cannot do the same.** The smallest cap is 1 s, which is the whole target. Racing the
  old connection against a new one was not built.
- **The cost of an attempt is its two wakeups,** not the socket or `SSL_new`. The first version also
  checked each open link every 1.5 s, which was a third of the remaining wakeups. The sweep does it now.
- **Probing at the second failure** stops writers from logging a write on a link that is already cut.
  Such writes were most of the traffic after the heal.
- **Refused connections** were retried 16 times a second by each awaited link, because no timeout spaced
  them. In `mass-loss` the unaffected volumes' write p99 was 28 times the quiet one, and 1.4 times after
  all these changes and the priorities.

What remains in `link-cut` is processor time: 57 core-seconds in the 2 s after the heal, with 29 cores
busy. 70 servers with the same volumes and load each heal with a p99 of 0.38 s. The guess that some
handshakes were full ones was wrong: 2 of 17,000 samples were in ECDSA. The kernel has 38%, OpenSSL
33%, libc 13% and our code 13%, so even free handshakes would leave more than 1 s. Keeping the awaited
links open would avoid them, but a heal on real machines would then take up to 1 s instead of 0.4 s.

## Gray links, and a feedback loop

At this size a link carries one volume, so no link ever collected the 3 s of waiting that make a
peer slow: 6 of 14 writers were still on a server with 30% loss after 16 s. After a late reply a
link now sends 4 KiB pings until ten in a row are prompt. At the small size all writers then left in
6 to 9 s.

The first version let every link do so. When the machine ran short of memory and processor time,
every reply was late, a server in a healthy zone exchanged 1,800 packets a second, and the load
average stayed at 1,800 until the cluster was stopped. Now one link per node tests itself at a time.
The longer `link-flap` and the `mass-loss` figures were taken with the first version.

With a slow disk added and evacuations timed by polling each volume (a listing took 3 s):

| Seconds until no writer is left; target 10 | Lossy link | Slow link | Hung disk | Slow disk |
|---|---|---|---|---|
| A resigning server is evacuated after 1.5 s instead of 3 s | 10.5 | 7.0 | 6.2 | 10.2 |
| The slowness score decays only while nothing waits | 8.1 | 8.4 | 4.8 | 6.0 |

The small size then missed the target on an idle machine, for four reasons:

| Cause | Seen as | Change |
|---|---|---|
| Filling the volumes made each server "busy", which excused it for 12 s | A verdict on the lossy link after 10 to 11 s in every run | Only waits that are reported during the load are excused: 4.7 to 6.1 s in four runs |
| The first two victims, still under their 30 s verdict, held all the free space | `no_space` for the hung and the slow disk, to the end | Idle volumes leave the writer reserve on the healthy servers, and the small scenario has room for four victims: 4.3 to 6.3 s |
| A volume had used its two copies on the lossy link | One writer stayed on the slow link, in one of six runs | The limit releases a volume whose peer is slow |
| A lossy link's longest waits ended in a disconnect, which discarded them and ended the pings | By reading the code. This was the first guess, and by itself it changed nothing | They count, and the pings resume |

With all four, the stand-in's times are 6.3, 6.3, 4.4 and 6.2 s.

## Stalls of unaffected volumes

They were blamed on the shared processors. But the longest write stall was up to ten times the longest
read stall, and a list of the ten worst volumes in `power-blip` held only the hottest: 35 to 257 writes
a second, where the mean is 1. The client sends one write to a block at a time, and merged only
writes of the same range. So a hot volume took a round trip for nearly every write, and when the round
trip grew to 10 ms its queue grew for as long as that lasted. Now a write takes along the queued ones
that wait for nothing else.

| Longest stall, s | Before | After |
|---|---|---|
| `power-blip` | 2.5, 2.0 | 0.53, 1.3 |
| `placement-outage` | 1.7 | 0.53 |
| `sick-zone` | 4.2 | 0.99, 4.8, 2.1, 1.1, 2.6, 2.0 |
| `link-flap`, 30,000 IOPS | 3.3 | 2.6, 2.2 |
| `server-failure`, 40,000 IOPS | 2.0 | 1.7, 1.5 |
| `mass-loss` | 0.56 | 1.2 |
| Quiet write p99 at 30,000 IOPS | 0.41 | 0.13, 0.07 |
| The same at 40,000 IOPS | 0.6 | 0.18, 0.59 |

Writes that wait for two requests in flight still take several round trips. Merging on arrival would
bound that at two. It was not built, because volumes with one write a second stall for over 1 s in the
same runs. What is left is the run queue: by `schedstat`, in `link-flap` the busiest shard threads ran
11% of the time and waited 50%, and the kernel's CPU pressure was 80%.

**The 4.8 s led to false failovers.** It was a volume with 0.6 writes a second, and it began when the
controller's links returned. The controller had been cut off, and had declared 130 healthy servers
down: silence counts from a node's last heartbeat, so it reaches 1 s as early as 750 ms after the cut,
and the etcd stall that suspends verdicts takes 750 ms from the next request. The failovers committed
35 s later. (The length fits a rejoin at that scenario's 2.5 kB/s; that was not confirmed.) A verdict
now needs an etcd reply to a request that was sent 500 ms into the silence. That adds no delay, since
leases are confirmed every 200 ms. A later run's log has no false verdict.

## First answers in `sick-zone`

10,000 callers that connect at once waited up to 15 s, and in one run only 970 got an answer in 35 s.
The guess was the API's handshakes, but its connection threads were 11% busy.

| Change | Profile before it | First answer, p99 in the three phases |
|---|---|---|
| None | | Over 7, 19 and 14 s |
| More ephemeral ports for the callers' one address, and no TIME_WAIT | The generator was in `__inet_hash_connect` | 10.0, 10.2 and 10.3 s |
| The generator gets its own scheduler group and 8 threads | Its 4 threads got 0.4 cores each | 6.5, 3.6 and 3.7 s |

The slow generator had flattered the API. With it the healthy zones' p99 was 15 to 48 ms in three runs,
and with the fast one it is 25 to 120 ms in four. In some phases the second in which the callers close
has a p99 of 180 to 530 ms. That did not happen on a small cluster, and two profiles of the stand-in
began too late to show it.

The rejections' p99 of 1.0 to 1.2 s was the queue: until the circuit opened, calls waited their full
second in it. A queue that has not moved for 1 s now rejects at once, which leaves the pacer's 0.69 s.

## Smaller findings

- **`power-blip` copied 120 volumes.** The startup hold-down applied if a replica had been degraded since
  the first second of its process. A link that came up cleared that, and a rejoin that then took over a
  second set it again, too late. The server now reports whether the pair has been in sync, and the
  hold-down doubles if the peer is up: no copy in two runs.
- **The kernel schedules by session** (autogroups), and each daemon is one. All load generators together
  had the weight of one server, and `nice` alone changes nothing. The stand-in now sets the weight of
  their session and of the control plane's. P5 in `power-blip` went from 810 ms to 26 ms.
- One of 10,000 racing moves never finished. A move that its writer outruns was sealed after four
  times the volume's size, which for 512 KiB stored in 64 MiB took minutes. It is now four times the
  stored bytes.
- Verdicts on two recovered servers made a 14-server zone look overloaded, and shielded a third with
  a frozen disk. Only current evidence counts for that now.
- Budget use first read 74% with a plateau of 84%: a few volumes show the reason `budget` for a
  moment while per-server caps are the limit. Admissible work now means at least 1 s of budget. At
  500 kB/s per server, one block of rejoin allowance each was 7% of the budget, so the scenario moved
  to 2 MB/s. It then read 77% at load average 251. The likely cause is that a sender that is
  scheduled late loses all tokens beyond 10 ms. With no change to the pacer it read 89.9% at load
  average 163 and 91.1% at 85, of a possible 92.6%.
