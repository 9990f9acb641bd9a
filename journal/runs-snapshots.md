# Recorded runs: snapshots and clones

This is the full record of runs from before the release of 0.5.0. The manual has the [current results](../docs/reference/results.md).

The conditions behind the [results](runs-overview.md) for [snapshots and clones](../docs/using/snapshots.md). All servers ran on one 32-core AMD EPYC
machine, with their data on tmpfs, so no figure includes a disk's flush time. Other work kept the machine's load between 45 and 130,
and the first two benchmarks ran under `nice -n -15`. Each cell is a median with its range. The [engine alone](runs-io.md#snapshots) was
measured on an idle machine.

## The delay of a snapshot, and the time to a writable clone

```sh
PYTHONPATH=tests python3 -m bench.snapshots delay --directory /dev/shm --large-gib 32
```

fio writes 4 KiB blocks through NBD at depth 4, while the API takes 20 snapshots. A snapshot's window lasts from its call until 250 ms
after the reply. An equally long window without a snapshot follows as the control. The 1 TiB volume has one block in each 256 KiB of its first 32 GiB.

| Volume | Snapshot call, ms | Slowest write in its window, ms | ... in the control, ms |
|---|---|---|---|
| 64 MiB, full | 53 (29-297) | 16 (9-26) | 12 (7-24) |
| 1 GiB, full | 42 (27-66) | 22 (8-39) | 22 (9-40) |
| 1 TiB | 52 (30-77) | 22 (7-41) | 16 (9-45) |
| 256 MiB in 16 segments, full | 114 (74-204) | 23 (16-44) | 17 (9-37) |

The machine's load causes most of these latencies. In a run at normal priority, the slowest write took 72 ms beside a snapshot of the
segmented volume, and 63 ms in a control window of the 1 TiB one.

Each clone was timed five times, from its create through the attach until its first write was acknowledged. The library's time is that of
the three [example programs](../docs/using/client-library.md), and includes a new snapshot.

| Volume | API and NBD, ms | Command line and NBD, ms | Library, ms |
|---|---|---|---|
| 64 MiB | 115 (107-178) | 201 (185-301) | 213 (169-256) |
| 1 GiB | 113 (85-157) | 226 (120-245) | 257 (242-320) |
| 1 TiB | 129 (106-172) | 158 (133-191) | 221 (202-283) |
| 256 MiB in 16 segments | 125 (107-181) | 190 (149-263) | 334 (281-495) |

## I/O with 100 snapshots

```sh
PYTHONPATH=tests python3 -m bench.snapshots io --directory /dev/shm --seconds 1 --repeat-count 5
```

Two full volumes of 512 MiB on the same two servers get the same Zipf writes, which on one of them are separated by 100 snapshots.
Each job then runs ten times on each volume through NBD, alternately.

| Job | No snapshot, kIOPS | 100 snapshots, kIOPS | Ratio of the medians |
|---|---|---|---|
| 4 KiB reads, depth 32 | 31.1 (22.4-38.1) | 28.6 (25.3-42.2) | 0.92 |
| 4 KiB reads, depth 1 | 7.2 (5.2-10.9) | 7.5 (5.0-9.3) | 1.05 |
| 1 MiB reads, depth 8 | 1.47 (1.03-1.89) | 1.50 (1.17-1.82) | 1.02 |
| 4 KiB uniform writes, depth 32 | 22.5 (18.8-30.1) | 22.1 (19.1-25.9) | 0.98 |
| 4 KiB Zipf writes, depth 32 | 22.0 (16.8-32.5) | 22.7 (14.7-28.5) | 1.03 |
| 4 KiB writes, depth 1 | 4.7 (3.1-6.0) | 4.4 (2.6-6.5) | 0.95 |

The ranges are wider than the 10% in question. An earlier series of four runs each gave ratios from 0.83 to 1.06, with the Zipf writes lowest.

## 200 clones of a 1 GiB image

```sh
PYTHONPATH=tests python3 -m bench.snapshots spreading --directory /dev/shm
```

Eight callers create the clones of an incompressible image in a zone of 24 servers of 128 GiB. One clone of each primary is then compared
with the image. This ran once, and needs about 20 GiB.

| All created | Each create | Servers used | Most clones on one | Sent | Share of 200 transfers of the image |
|---|---|---|---|---|---|
| 31 s | 89 ms (31-3,955) | 18 of 24 | 24 | 18 GiB | 9.0% |

Every server that gets a clone needs the image once. On servers with room for fewer than 48 clones, the clones
[spread further](../docs/using/snapshots.md#clones) and the share is higher.
