# A saturated link of a compute host was shared unevenly

**Found by** a tester of the clients, as what remained once a congested link no longer caused a storm of failovers. 30 volumes on 20 nodes each keep two requests of 1 MiB
outstanding on a link of 100 Mbit/s with a tail-drop queue of 50 ms. A fair share is a reply every 2.5 s.

**Cause.** The agent left the division of the link to TCP, which divides it by connection, and a node's volumes share one. The test machine's kernel uses BBR. In a sample
during a stall, about 30% of the bytes were retransmissions, and the connections' estimates of their bandwidth ranged from 1.8 to 18 Mbit/s.

**First attempt.** While a volume on a congested connection had been without a reply for 5 to 15 s, the other volumes of its thread on congested connections sent nothing new.
Each figure is the longest time without a reply in one run of 40 s, on a busy machine.

| Setup | Reads, 1 thread | Writes, 1 thread | Reads, 4 threads | Writes, 4 threads |
|---|---|---|---|---|
| BBR | 18 s | 29 s | 10 s | 36 s |
| BBR, and the other volumes pause | 13 s | 14 s | 16 s | 18 s |
| Reno | 12 s | 11 s | Not run | Not run |

The pause was not kept. It left waits of five to seven times the fair one, and lowered the reads of one thread from 460 to 414 MiB. It also lets one slow path pause the volumes on other paths,
since a client cannot tell that from a full link of its own. Setting the congestion control in the product was rejected too, because that is the network operator's choice. A fair queue
on the link was not measured, because `tc` refused `fq_codel` on the test machine.

## The fix

`HostLinkWindow` bounds the bytes in flight for all threads of the agent, and grants 1 MiB at a time in FIFO order. It is active only once pings to two nodes have waited behind data for 0.5 s, and until 5 s after the last such wait.
Otherwise a request pays for a few branches.

| Rule | Reason |
|---|---|
| Only volumes on a connection that has been congested need grants | Slow paths to two nodes must not delay the other paths |
| 64 KiB in flight need no grant | A small request would wait for a whole round |
| A grant expires after 2 s | Its write may wait for a re-mirror |
| A grant of over 0.3 s during congestion shrinks the window, down to 2 MiB. Any other grows it | The link's rate is unknown, and a slow disk is no reason to send less |
| No grant is given for up to 5 s, while the earlier backlog drains | A first version, which sized the window by the measured rate, lacked this. New requests competed with the backlog, and the first reply took up to 10.2 s with BBR |

The table has the longest time without a reply, in three runs of 25 s of each build with CUBIC, at a load average of 80 to 110. The builds ran side by side. The first 60 MiB alone take 5 s.

| Load | Before | After | After, from the tenth second on | Replies of the slowest and fastest volume, before; after |
|---|---|---|---|---|
| Reads, 1 thread | 12.5, 14.5, 12.7 s | 5.0, 5.1, 5.1 s | 3.0 s | 3 to 27; 9 to 12 |
| Reads, 8 threads | 7.7, 8.9, 11.0 s | 4.8, 5.2, 5.1 s | 3.0 s | 2 to 19; 9 to 12 |
| Writes, 1 thread | Over 25, 12.4, 10.7 s | 5.0, 5.0, 5.5 s | 2.8 s | 0 to 38; 9 to 11 |
| Writes, 8 threads | 14.7, 9.7, 8.5 s | 5.6, 5.5, 4.9 s | 2.9 s | 4 to 35; 9 to 11 |

The total was 264 to 288 MiB before, and 285 to 292 after. In two runs of 14 s each with BBR, eight threads and four requests for each volume, a link of 1 Gbit/s carried 1 to 2% less, and the longest wait of a read fell from 1.5 and 2.5 s to 0.9 and 1.2 s.
Without a limit, at 0.6 to 1.3 GiB/s, the window never became active.

## What remains with BBR

One run of 40 s for each row gave 15, 19, 32 and 33 s before, and 5.6, 7.2, 5.4 and 12.4 s after. From the tenth second on, no wait exceeded 3.8 s. I first took the 5.6 s for typical, but
the test then failed three times in a row, and five more runs of that row had 10.4 to 13.0 s.

`ss` showed the cause. After the losses of the first burst, one connection's estimate stayed at exactly one value near 2 Mbit/s for seconds, with a pacing gain of 1, also while the link was idle. That matches BBR's
reaction to a suspected traffic policer. The burst precedes any evidence of congestion, so only a window that is always active could prevent it, at a cost to every healthy host. The manual names it as a limit of that setting.

The 64 KiB that need no grant count a volume's reads and writes together, so on a congested link a 4 KiB write behind the same volume's large reads waits for a grant, which can take 5 s.

A volume with segments gets a share for each busy segment. `volume explain` cannot name a wait for a grant, just as it could not name the wait in TCP; the agent logs each activation.

**Tests.** `HostLinkWindowTest`, `HostLinkShareTest`, and `test_saturated_host_link.py`, which passes with CUBIC and is an expected failure with BBR.
