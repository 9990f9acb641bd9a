# The rate of a copy

All figures are from single runs on a shared machine with a load average of 40 to 100.

## One link for all shards

Each shard stated its part of the server's bandwidth, and placement capped each part. Placement now caps their sum,
and the shards share one `BandwidthAccount`. For a waiting writer, random data and 1 Gbit/s:

| | Data rate over the whole stall, of the link |
|---|---|
| Before, eight shards, 128 MiB | 6% |
| Eight shards, 1 GiB | 83% (10.4 s, with the detection of the failure) |
| One shard, 1 GiB | 82% (10.5 s) |

The account hands out sending times. With a test for tokens instead, the copy whose timer fires first could take
every turn.

## 10 Gbit/s

A waiting writer's copy reached 23 to 32% of this link. The server cap and the headers allow 88.8%.

| Change | Share | Limit that remained |
|---|---|---|
| Whole chunks go to and from tmpfs on kernel threads, and a kernel thread sends while the loop encrypts | 38 and 51% | tmpfs allocates new pages at 1.1 GB/s at best, and overwrites at 4.1 |
| The benchmark allocates the target's pages first, since the disk is not to be the limit | 84%; 70% with TLS | The machine's load of 50 |
| Its servers get a higher priority, but the load was 80 to 140 | 83 to 88%; 58 to 63% with TLS | The event loops |

Only the first row changes the product. With TLS, each loop spends 37% of its time in AES-GCM and 25 to 40% in the kernel, much of that
to wake threads. The rest is memory copies and checksums. Encrypting on several threads needs several connections for one copy, or
TLS in the kernel, which the test machines lack. Neither was built.

## Yielding

The copy's own acknowledgements include the target's disk and the copy's window, so they cannot tell a full link
from a slow disk. A probe on the replication port waits where a tenant's write does. Only the *shortest* round trip
of an interval counts, so a preempted thread slows nothing.

On links that carried 500 Mbit/s of the configured 1,000, the neighbors on the target wrote with a median of 3.1 to
3.6 ms, against 4.6 to 8.5 ms with the previous release at the same cap. Their p99 did not improve (12 to 17 ms against 9
to 16), and the copy took 9.7 s against 9.2. The gain is small there because TCP had kept the queue short already.

## Moves under a fast writer

A move used to seal after four times the stored bytes, and the writer then waited for the whole rest. Now the writer is
slowed to half of the *achieved* copy rate. Half of the grant would not converge on a slow disk. The first pass is
free, because what is written during it costs at most one more.

With 512 MiB, a writer of 200 MiB/s and a copy of about 55 MiB/s, the drain ended within 16 s. The longest write took
182 ms, behind the writer's own 8 MiB in flight. The cost is that a rebalancing move slows its writer too.

## Compression

The ratio and one core's speed, in blocks of 256 KiB:

| Data | Zstandard 1 | LZ4 |
|---|---|---|
| PostgreSQL after `pgbench -i -s 8`, which is unusually uniform | 16.6, 947 MB/s | 8.2, 3,031 MB/s |
| 300 MB of Debian's programs, libraries and documents | 4.1, 406 MB/s | 2.9, 666 MB/s |
| Random bytes | 1.0, 3,350 MB/s | 1.0, 6,368 MB/s |

The budget is what is scarce in a storm, so the better ratio wins. No rate decides when it pays: a piece is compressed if
the one before had to wait for bandwidth. A copy that the processor limits stops waiting, and so stops compressing. At
1 Gbit/s, 300 MiB of system files took 180 MiB on the wire and stalled their writer for 1.8 s. Uncompressed, the
link alone would need 2.5 s.

## Details and rare cases

- **The window.** A source keeps 50 ms of its rate in flight, which bounds the burst when a link heals. The target acknowledges data once it is durable, or up to 1 MiB earlier for an urgent copy.
  The completion of a copy is always durable before its cutover.
- **Moves under a fast writer.** After the first pass, a move slows the writer, by a fifth every 0.2 s, to half of the rate of the copy. That limit ends
  with the cutover, or within 1 s if the copy stalls. A move that gets less than 2 MiB/s slows nobody, and may not finish until it gets more. Standbys never slow a writer.
- **Yielding.** While a fast copy runs, its source measures the round trip to the target every 10 ms, on the port that tenants' writes use. If it stays more than 2 ms above the shortest for 50 ms, the server's copies
  slow down by 15%. Otherwise they gain 2% of the bandwidth. They always keep a quarter of it, if they have the grants. A source with several targets does not notice a queue at only one of them.
