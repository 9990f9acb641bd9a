# What broke on the way to 1,000 servers

All runs are the stand-in of `docs/scenarios.md` on one 32-core machine that builds and other tests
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

## Gray links, and a feedback loop

At this size a link carries one volume, so no link ever collected the 3 s of waiting that make a
peer slow: 6 of 14 writers were still on a server with 30% loss after 16 s. After a late reply a
link now sends 4 KiB pings until ten in a row are prompt. At the small size all writers then left in
6 to 9 s.

The first version let every link do so. When the machine ran short of memory and processor time,
every reply was late, a server in a healthy zone exchanged 1,800 packets a second, and the load
average stayed at 1,800 until the cluster was stopped. Now one link per node tests itself at a time.
The longer `link-flap` and the `mass-loss` figures were taken with the first version.

## Smaller findings

- One of 10,000 racing moves never finished. A move that its writer outruns was sealed after four
  times the volume's size, which for 512 KiB stored in 64 MiB took minutes. It is now four times the
  stored bytes.
- Verdicts on two recovered servers made a 14-server zone look overloaded, and shielded a third with
  a frozen disk. Only current evidence counts for that now.
- Budget use first read 74% with a plateau of 84%: a few volumes show the reason `budget` for a
  moment while per-server caps are the limit. Admissible work now means at least 1 s of budget. At
  500 kB/s per server, one block of rejoin allowance each was 7% of the budget, so the scenario moved
  to 2 MB/s. It then read 77% at load average 251. The likely cause is that a sender that is
  scheduled late loses all tokens beyond 10 ms; that is not confirmed.
