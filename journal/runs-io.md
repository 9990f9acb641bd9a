# Recorded runs: healthy I/O

This is the full record of runs from before the release of 0.5.0. The manual has the [current results](../docs/reference/results.md).

The conditions behind the [results](runs-overview.md), the reasons for their misses, and further figures.

## Method

`make bench` runs these jobs on eight volumes of 1.5 GiB that it has overwritten once at random, on
servers that are 67% and 92% full, which takes 37 GiB of disk. Beside each job it prints the roofline,
and the written blocks and disk requests that a write costs each replica. Four servers hold
the volumes with two durable replicas, and fio reaches them through NBD. Checksums and
authentication are on, and wire encryption is off, as for the peers. The machine is an otherwise idle
KVM guest with 32 AMD EPYC vCPUs and one virtio disk with ext4, which all servers share. Machines of this type differ by 10 to 15%.

Encryption is on by default between machines. The [comparison of versions](runs-versions.md) gives its cost, and the figures
for fresh volumes and for the client library.

## An aged set of 12 GiB

Larger stores are slower than the tables above. Here, eight volumes of 1.5 GiB without standbys fill four servers to 67% or 92%,
and each block was overwritten once at random just before the jobs. Ceph 16.2 with tcmalloc ran first on the same idle machine,
67% full and aged in the same way. Each figure is the median (range) of three runs of 4 s on one cluster. The jobs ran in
this order through NBD, at 8 x 32 unless stated:

```sh
PYTHONPATH=tests python3 -m bench --interfaces nbd --seconds 4 --fill-percent 67 \
  --jobs write-8x32 write-8x32-zipf write-16k-8x32 mixed-8x32-zipf read-8x32 read-1m write-qd1 read-qd1
```

| Job | Ceph | p99, ms | 67% full | p99, ms | Blocks; requests | 92% full | p99, ms | Blocks; requests |
|---|---|---|---|---|---|---|---|---|
| 4 KiB uniform writes, kIOPS | 12.8 (12.5-12.8) | 48 | 23.0 (21.6-29.0) | 27 | 3.33; 0.13 | 14.9 (12.7-16.2) | 59 | 3.00; 0.89 |
| 4 KiB Zipf writes, kIOPS | 12.5 (9.7-14.1) | 54 | 71.7 (29.0-76.6) | 9 | 2.68; 0.11 | 20.7 (18.6-22.2) | 37 | 2.21; 0.58 |
| 16 KiB uniform writes, kIOPS | 3.0 (2.7-5.4) | 202 | 9.8 (6.6-15.2) | 88 | 13.4; 0.52 | 5.8 (4.7-7.5) | 173 | 8.22; 1.09 |
| Writes of a mix of 4 to 64 KiB, kIOPS | 3.8 (2.9-6.9) | 165 | 7.5 (6.8-10.6) | 88 | 11.4; 0.63 | 9.6 (8.0-10.4) | 103 | 7.53; 0.98 |
| 4 KiB reads, kIOPS | 47 (37-48) | 52 | 118 (118-126) | 4.1 | | | | |
| 1 MiB reads of one volume, MiB/s | 976 (612-986) | 63 | 1,077 (1,071-1,161) | 30 | | 1,224 (1,095-1,232) | 21 | |
| 4 KiB write, depth 1, mean us | | | 400 (390-425) | 0.75 | | | | |
| 4 KiB read, depth 1, mean us | | | 194 (173-199) | 0.39 | | | | |

Written blocks and disk requests are for each write and replica. The largest server took 150 MiB. Ceph's run waited for the
host's processors at times. An earlier series gave it 4.2 kIOPS for 16 KiB and 6.8 for the mix, which would lower those multiples.

**The roofline** is the one disk that all four servers share. On a file of 2 GiB, it took 2,480 MiB/s or 105,000 random blocks a
second for a few seconds. On a file of 24 GiB with flushes, another machine of the type sustained 900 MiB/s sequentially,
453 MiB/s in random writes of 256 KiB, and 16,200 random blocks a second. Jobs probably meet both rates, which would explain their ranges.

| Job at 67% full | Written by both replicas, MiB/s | Limit at 900 MiB/s, kIOPS |
|---|---|---|
| 4 KiB uniform writes | 599 | 35 |
| 4 KiB Zipf writes | 1,502 | 43 |
| 16 KiB uniform writes | 1,022 | 8.6 |
| The mix | 670 | 10.1 |

- **At 67% full, a block is written three times:** to the log, to a run and to its extent. With the batches' headers and the summaries,
  2.5 times Ceph needs 835 MiB/s of writes, beside the reads of the merges.
- **At 92% full, the overlay holds too few blocks of each chunk** to merge them in one request. The uniform job issues 26,000 requests a
  second and the Zipf job 24,000, which is more than the disk sustains for random blocks alone.
- Another series measured these jobs [with standbys and with encryption](runs-versions.md#standbys-on-an-aged-set).

## tmpfs against version 0.2.0

These are medians (ranges) of three alternating runs of 2 s on new clusters, without aging, on an idle machine.
The encrypted runs are from an earlier series on another machine. This command runs the same jobs:

```sh
PYTHONPATH=tests python3 -m bench --interfaces nbd --directory /dev/shm --volume-mib 512 --fill-percent 92 --no-aging \
  --repeat-count 1 --seconds 2 --jobs write-8x32 read-8x32 read-1m write-qd1 read-qd1 write-1m
```

| Job | 0.2.0 | Now | With `--encrypt` |
|---|---|---|---|
| 4 KiB writes, 8 x 32, kIOPS | 164 (162-165) | 133 (129-139) | 99 (88-109) |
| 4 KiB reads, 8 x 32, kIOPS | 479 (470-499) | 284 (272-287) | 187 (186-210) |
| 4 KiB writes, depth 1, kIOPS | 6.6 (6.5-7.1) | 5.9 (5.7-6.0) | 4.2 (3.8-4.3) |
| 4 KiB reads, depth 1, kIOPS | 10.2 (9.2-11.0) | 8.1 (7.3-8.2) | 5.7 (5.6-6.1) |
| 1 MiB writes, MiB/s | 1,229 (1,187-1,552) | 1,337 (1,301-1,432) | 536 (519-560) |
| 1 MiB reads, MiB/s | 1,838 (1,687-2,074) | 1,871 (1,637-1,907) | 911 (886-916) |

- **Small requests are slower than in 0.2.0** because each now waits for its mirror's [confirmation](../docs/internals/replication.md#reads), and the mirror is busy too.
  In a separate series at 8 x 32, `trust_lease_clock = true` raised writes from 0.86 to 1.00 of 0.2.0's rate, and reads from 0.58 to 0.89.
  The [journal](confirmation-latency.md) has that series, and the options that were tried.
- **For 1 MiB requests,** the agent's thread and the primary's each copy every byte twice in the kernel's socket calls. Moving those calls
  to kernel threads gained at most 10% for reads and lost up to 33% for writes. fio reaches only 2,360 MiB/s against a server that does nothing.
- An idle server of a default local cluster takes 24.2 to 24.5 MiB.

## Single requests and PostgreSQL

`sudo PYTHONPATH=tests python3 -m bench.commit_latency --builds OLD_BUILD build --directory /dev/shm` runs with a standby and wire encryption, and without polling.
These are medians (ranges) of three alternating runs on an idle machine. The [journal](overlapped-proofs.md) has other depths, and a disk, where the gain is smaller or absent.

| Job | 0.4.0 | Now |
|---|---|---|
| 4 KiB write at depth 1, us | 726 (689-783) | 561 (553-601) |
| 4 KiB read at depth 1, us | 352 (349-413) | 329 (304-363) |
| pgbench with 1 client: commits a second; p99, ms | 598 (562-662); 7.6 | 637 (595-640); 9.4 |
| pgbench with 4 clients | 1,418 (1,315-1,458); 17.4 | 1,543 (1,468-1,554); 14.7 |

## A store of 2 TiB

`build/bin/large-store-bench DIRECTORY --writes 3600000 --sequential` gives each chunk of 2 TiB a row, writes at random until the overlay is at its
limit, and restarts. It keeps no data blocks, and measures turns in processor time. One run, beside the tmpfs jobs above, gave 708 MiB for each TiB
and a restart of 2.0 s that read 710 MiB. A turn's p99.9 was 5.3 ms, and the longest 11.2 ms. Each write cost 2.11 blocks and 0.57 requests. The longest turns
begin a checkpoint, and follow the generation's 4,096 rows rather than the store's size. Neither 16 TiB nor volumes that were filled in scattered order were timed on an idle machine.

## A neighbor beside a flood

`python3 -m bench.fairness --directory /dev/shm --seconds 1.5 --programs OLD NEW` gave these medians (ranges) of three alternating runs on an otherwise idle machine.

| Another tenant's load | Write p99 with 0.2.0, ms | Now | The load's requests/s beside the writer | Alone: 0.2.0 | Now |
|---|---|---|---|---|---|
| None | 0.88 (0.80-0.97) | 1.18 (1.04-1.22) | | | |
| Block status | 13.4 (11.0-14.3) | 0.98 (0.87-1.21) | 7,808 | | |
| 1 MiB writes to 16 volumes | 114 (32-673) | 2.46 (2.30-2.85) | 838 | 1,047 | 1,101 |
| 4 KiB writes to 16 volumes | 4.88 (4.75-5.54) | 3.06 (2.99-3.49) | 61,100 | 89,300 | 74,500 |

Single runs on two other machines gave 3.9 and 1.7 times the quiet p99 for the 1 MiB flood, and 3.2 and 1.9 for the 4 KiB one. The 4 KiB flood
alone loses as much as all small writes on tmpfs do; the scheduler's part in that has not been measured separately.

## Snapshots

These are medians (ranges) of three alternating runs of the engine alone, on an otherwise idle machine. Zipf writes
separate the snapshots. The store with snapshots has twice the volume's size in added capacity, so its overlay has more room.

```sh
build/bin/storage-bench DIRECTORY --stores 2 --volume-mib 1024 --seconds 2 --snapshots 100 \
  --jobs read-1m,age,write,write-zipf,mixed-zipf,write-16k,read,read-1m,write-qd1,read-qd1
```

| Job, after aging | No snapshot | 100 snapshots |
|---|---|---|
| 4 KiB uniform writes, kIOPS | 133 (108-141) | 138 (121-160) |
| 4 KiB Zipf writes, kIOPS | 186 (155-192) | 179 (162-191) |
| 8 KiB Zipf mix, kIOPS | 97 (83-101) | 105 (100-112) |
| 4 KiB reads, kIOPS | 126 (120-154) | 184 (168-188) |
| 1 MiB reads, MiB/s | 2,345 (1,979-2,650) | 2,589 (2,047-2,655) |
| ... disk reads for each | 32 | 51 |
| 4 KiB writes at depth 1, kIOPS | 6.5 (5.9-6.5) | 6.5 (6.1-7.1) |
| 4 KiB reads at depth 1, kIOPS | 19.3 (19.0-20.0) | 19.6 (16.6-21.4) |

## Checkpoints, shards and neighbors

The control for checkpoints is the depth-1 job confined to 64 KiB, which leaves them almost nothing to
write. Shards are compared on two servers on tmpfs, at 8 x 32: one shard each does 80,000 writes or
238,000 reads a second. These servers hold twice as much, and take 66 to 91 MiB with one shard and 110
to 124 MiB with four.

The neighbor runs at depth 1 on the same two shards as the hot volume, which has 128 small or 16
large requests in flight:

| Hot volume's job | Its rate beside a writer, MiB/s | Neighbor's read p99, ms |
|---|---|---|
| None | | 0.33 |
| 4 KiB writes | 74 | 0.44 |
| 4 KiB reads | 168 | 0.71 |
| 1 MiB writes | 466 | 0.61 |
| 1 MiB reads | 1,566 | 4.2 |

## Other operations

Medians of three runs of `python3 -m bench.operations` and of `python3 -m bench --jobs ...`.

| Operation | Result |
|---|---|
| 512-byte write: random at depth 1; sequential at depth 32 | 508 us; 41,800 IOPS |
| Unaligned 5,000-byte write, depth 32 | 21,400 IOPS |
| Writes of 16 KiB (8 x 32), 64 KiB (8 x 8), 32 MiB; 1 MiB read | 393, 586, 1,152; 1,401 MiB/s |
| 4 KiB write to a fresh extent of a sparse file | 674 us, against 510 us for an overwrite |
| CLI start; create, attach, detach or delete 1 TiB | 11 ms; 23 to 30 ms each |
| Trim 1 TiB that holds about 1 GiB | 200 ms |
| Create, then attach 1,000 volumes | 3.2 s, 4.3 s; then idle: agent 28 MiB, server 27 MiB |
| Create, then list 40,000 volumes | 3.2 s, 1.3 s |
