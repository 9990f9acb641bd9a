# A saturated link of a compute host is shared unevenly (open)

**Found by** a tester of the clients, as what remained once a congested link no longer caused a storm of failovers. 30 volumes on 20 nodes each keep two requests of 1 MiB
outstanding on a link of 100 Mbit/s with a tail-drop queue of 50 ms. A fair share is a reply every 2.5 s.

**Cause.** The agent leaves the division of the link to TCP, which divides it by connection, and a node's volumes share one. The test machine's kernel uses BBR. In a sample
during a stall, about 30% of the bytes were retransmissions, and the connections' estimates of their bandwidth ranged from 1.8 to 18 Mbit/s.

**Attempt.** While a volume on a congested connection had been without a reply for 5 to 15 s, the other volumes of its thread on congested connections sent nothing new.
Each figure is the longest time without a reply in one run of 40 s, on a busy machine.

| Setup | Reads, 1 thread | Writes, 1 thread | Reads, 4 threads | Writes, 4 threads |
|---|---|---|---|---|
| BBR | 18 s | 29 s | 10 s | 36 s |
| BBR, and the other volumes pause | 13 s | 14 s | 16 s | 18 s |
| Reno | 12 s | 11 s | Not run | Not run |

The pause was not kept. It left waits of five to seven times the fair one, and lowered the reads of one thread from 460 to 414 MiB. It also lets one slow path pause the volumes on other paths,
since a client cannot tell that from a full link of its own. Setting the congestion control in the product was rejected too, because that is the network operator's choice. A fair queue
on the link was not measured, because `tc` refused `fq_codel` on the test machine.

**What a fix needs.** One window of outstanding bytes for all threads of the agent, in which the volumes take turns, and which leaves out the requests that wait for anything but the link.

**Test.** `known_issues/test_saturated_host_link.py` is an expected failure.
