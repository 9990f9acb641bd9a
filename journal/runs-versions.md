# Recorded runs: versions 0.1.0 to 0.3.0 and Ceph compared

This is the full record of runs from before the release of 0.5.0. The manual has the [current results](../docs/reference/results.md).

This page compares version 0.3.0 (commit cdccc1a) with 0.2.0 (48ff492), 0.1.0 (a65c7d6) and Ceph. Each figure is the median (range) of
three alternating runs on a KVM guest with 32 AMD EPYC vCPUs. All servers share its one disk and connect over loopback.

```sh
PYTHONPATH=tests python3 -m bench.versions stall io control-plane --builds OLD_BUILD build
PYTHONPATH=tests python3 -m bench.versions standby-stall --builds build
```

## Write stall when a server is killed

fio writes 200 random blocks a second to one full volume, and the stall is its longest write. Of four servers, the volume's primary
gets SIGKILL. The servers have a `bandwidth` of 10 Gbit/s and the default recovery budget. Ceph 16.2 has four OSDs, three replicas
with a minimum of two, an image of 4 GiB and its default timeouts. The machine was busy, at a load average of 19 to 36.

| System | 64 MiB, s | 2 GiB, s |
|---|---|---|
| 0.3.0 with a standby, which is the default while there is spare space | Gets no standby | 0.046 (0.045-0.058) |
| 0.3.0 without a standby | 0.19 (0.18-0.24) | 4.2 (4.0-5.4) |
| 0.2.0, which gives neither volume a standby | 0.19 (0.16-0.26) | 4.1 (3.7-4.9) |

**Ceph stalled for 1.3 s (1.2-1.6).** It continues on its two other replicas and waits for no copy, so it beats a large volume that has no standby.

Two runs of 0.3.0 on an idle machine gave 0.12 s for 64 MiB, and for 2 GiB 0.03 s with a standby and 2.6 to 3.4 s without.
At a load average of 64, one of three runs with a standby took 0.86 s. A killed process is the easiest failure for both systems, because its
sockets close at once. A server that falls silent [stalls writes for about 1 s at least](../docs/concepts/write-stall.md).

## NBD and the client library

The machine was otherwise idle. Eight volumes of 512 MiB fill four servers to 92%, without standbys or wire encryption.
The volumes are not aged and each job lasts 1 s, which flatters the deep 4 KiB writes of 0.3.0: its overlay starts empty.
[The aged set](runs-io.md#an-aged-set-of-12-gib) shows the sustained rates.

| Job | 0.1.0 | 0.2.0 | 0.3.0 |
|---|---|---|---|
| NBD: 4 KiB writes, 8 x 32, kIOPS | 41 (39-44) | 45 (44-47) | 72 (68-75) |
| NBD: 4 KiB reads, 8 x 32, kIOPS | 106 (104-130) | 127 (111-127) | 109 (108-121) |
| NBD: 4 KiB writes, depth 1, kIOPS | 1.4 (1.2-1.6) | 2.3 (2.2-2.4) | 1.7 (1.4-1.8) |
| NBD: 4 KiB reads, depth 1, kIOPS | 3.3 (3.1-3.6) | 5.8 (4.9-5.9) | 4.2 (3.3-4.4) |
| NBD: 1 MiB writes, MiB/s | 786 (732-807) | 1,205 (1,056-1,311) | 719 (595-957) |
| NBD: 1 MiB reads, MiB/s | 1,510 (1,186-1,528) | 1,350 (1,321-1,387) | 1,225 (1,009-1,291) |
| Library: 4 KiB writes, 8 x 32, kIOPS | 44 (43-50) | 51 (51-53) | 81 (73-81) |
| Library: 4 KiB reads, 8 x 32, kIOPS | 133 (129-137) | 143 (128-146) | 137 (114-155) |
| Library: 4 KiB writes, depth 1, kIOPS | 2.1 (1.7-2.1) | 2.8 (2.8-3.1) | 2.5 (2.0-3.3) |
| Library: 4 KiB reads, depth 1, kIOPS | 6.4 (6.2-6.4) | 11.5 (11.1-11.7) | 7.8 (7.2-10.2) |
| Library: 1 MiB writes, MiB/s | 771 (696-946) | 1,265 (1,136-1,276) | 848 (645-1,065) |
| Library: 1 MiB reads, MiB/s | 1,661 (1,552-1,807) | 1,710 (1,504-1,955) | 1,178 (1,141-1,697) |

The largest loss is that of 1 MiB writes through NBD, at 0.60 of the rate of 0.2.0. This series did not find its cause.

## The API and the command line

The machine was otherwise idle, and the volumes are empty. Single API calls reuse one connection. Each run gives the mean of a loop.

| Operation, ms | 0.1.0 | 0.2.0 | 0.3.0 |
|---|---|---|---|
| API: create 1 MiB | 4.1 (3.8-4.7) | 3.9 (3.6-4.5) | 4.7 (4.4-4.8) |
| API: create 1 TiB | 3.5 (3.1-4.1) | 4.0 (3.5-4.6) | 3.7 (3.6-3.9) |
| API: show | 2.5 (2.5-2.9) | 2.4 (2.3-2.9) | 3.6 (3.4-3.8) |
| API: purge 1 MiB | 3.5 (3.5-4.1) | 3.4 (3.2-3.9) | 4.8 (4.5-5.0) |
| API: purge 1 TiB | 3.2 (2.8-3.9) | 3.4 (3.2-3.7) | 4.3 (4.1-4.4) |
| API: create 10,000 volumes concurrently | 999 (910-1,039) | 1,022 (1,017-1,111) | 1,404 (1,377-1,434) |
| CLI: `--version` | 11 (9-14) | 13 (11-13) | 22 (18-22) |
| CLI: create 1 MiB | 24 (22-25) | 24 (23-25) | 34 (31-35) |
| CLI: create 1 TiB | 23 (20-26) | 26 (24-26) | 37 (34-38) |
| CLI: show | 23 (21-24) | 22 (21-24) | 38 (34-38) |
| CLI: attach 1 MiB | 29 (26-30) | 29 (28-31) | 40 (37-44) |
| CLI: attach 1 TiB | 30 (24-30) | 31 (28-33) | 40 (39-46) |
| CLI: detach 1 TiB | 28 (24-30) | 30 (29-31) | 45 (44-51) |
| CLI: purge 1 TiB | 26 (22-28) | 27 (27-29) | 42 (41-45) |
| CLI: list 10,000 volumes | 400 (310-405) | 373 (334-379) | 805 (798-816) |

- **Listing is the worst gap of all: it takes 2.2 times as long as in 0.2.0.** Each volume now has its activity, limits and segments in
  the reply. The API spends most of a listing in building and writing that JSON, and the command line in parsing it.
- Every command starts 9 ms later, because the program loads libcurl for backups. Version 0.2.0 takes as much processor time to start
  if libcurl is preloaded into it.
- An API call takes up to 1.4 ms longer. The probable cause is that the controller now confirms its leadership with a write to etcd,
  since a member that was paused can answer a read from its old state.

## Standbys on an aged set

These runs are of 0.3.0 alone, on an otherwise idle machine. Four servers are 92% full with 12 GiB that was overwritten once at random.
The set has 32 volumes of 384 MiB, so that a standby fits in a server's spare space. The variants alternate on one cluster, and
12 s of uniform writes precede the jobs of each run. The jobs use NBD, with 256 requests in flight.

```sh
PYTHONPATH=tests python3 -m bench.aged_set NEW_DIRECTORY --seconds 2 --warmup-seconds 12
```

| Job | Without standbys | With three standbys, two runs |
|---|---|---|
| 4 KiB uniform writes, kIOPS | 15.7 (10.3-17.7) | 9.9 and 12.0 |
| ... their p99, ms | 56 (37-158) | 67 and 50 |
| 4 KiB Zipf writes, kIOPS | 22.0 (12.6-23.2) | 10.0 and 10.0 |
| 16 KiB uniform writes, kIOPS | 6.7 (3.2-8.6) | 6.9 and 7.1 |
| Writes of a mix of 4 to 64 KiB, kIOPS | 8.1 (2.3-8.3) | 7.9 and 7.6 |
| 4 KiB reads, kIOPS | 105 (93-124) | 78 and 92 |

Standbys take the spare space that the overlay would use, which probably explains the loss of small writes. One run is left
out because its standbys were gone when the jobs ran, for an unknown reason. The later runs of both columns waited for the host's processors at times.

## Wire encryption on an aged set

The method is the same, at commit 8db2b7d and with `--volume-count 8 --volume-mib 1536 --fill-percent 67 --seconds 3`.
The machine was otherwise idle, and there are no standbys.

| Job | Plaintext | Encrypted |
|---|---|---|
| 4 KiB uniform writes, kIOPS | 18.9 (18.4-18.9) | 25.4 (18.6-30.1) |
| ... their p99, ms | 33 (32-94) | 30 (27-55) |
| 4 KiB Zipf writes, kIOPS | 29.5 (27.8-29.5) | 30.2 (29.2-31.5) |
| 16 KiB uniform writes, kIOPS | 5.9 (5.8-6.7) | 5.8 (5.5-6.1) |
| Writes of a mix of 4 to 64 KiB, kIOPS | 7.2 (6.3-7.6) | 6.7 (6.7-6.8) |
| 4 KiB reads, kIOPS | 117 (113-144) | 106 (102-113) |
| 1 MiB reads of one volume at depth 16, MiB/s | 792 (780-807) | 578 (541-600) |

Encryption slows large reads by 27%. Its cost to writes is within the variation between runs, and the two fast runs of uniform
writes are unexplained. The plaintext writes and large reads are slower than in [the series beside Ceph](runs-io.md#an-aged-set-of-12-gib),
which ran on another machine and had no uniform writes before each run. Plan with the lower figures.

## Copying an aged volume

`PYTHONPATH=tests python3 -m bench.copies overlay` kills the mirror of a volume of 1.5 GiB on servers that are 67% full.
The budget is above the disk's rate. The rate is the size over the whole stall. The load average was 17 to 44, and other work shared the disk.

| The volume | Copy rate, MiB/s | Over the fresh volume's in the same run | Target |
|---|---|---|---|
| Written sequentially | 638 (444-656) | | |
| Just overwritten at random, with a full overlay | 305 (255-383) | 0.57 (**0.46** to 0.60) | 0.5 |
| The same, after the 66 to 91 s that the idle servers took to merge it | 509 (331-618) | **0.94** (0.52 to 1.15) | 1 |
