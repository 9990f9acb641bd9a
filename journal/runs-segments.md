# Recorded runs: segments

This is the full record of runs from before the release of 0.5.0. The manual has the [current results](../docs/reference/results.md).

The conditions behind the [results](runs-overview.md#segmented-volumes), and the reasons for their misses. Every run had 12 servers
with their data on tmpfs, on one 32-core machine that other work kept at the stated load average. A figure is a median, with its range.

## Stall

```sh
PYTHONPATH=tests python3 -m bench.segments stall --segment-mib 64 [--standby reserved]
```

A fully written volume of 1.5 GiB has 24 segments on servers of 1 GiB, so it is larger than any of them. Each server has 10 MB/s,
and the budget is 100%. One server is killed under 1,000 requests a second, and all data is verified. It held four segments in each run.
The floor is the time that the busiest source needs at its link's rate.

| Standbys | Runs | Load average | Write stall | Forecast | Floor |
|---|---|---|---|---|---|
| None | 3 | 46 | 7.60 to 7.63 s | 8.06 s | 6.71 s |
| Reserved | 1 | 134 | 0.14 s | 2.9 s, while the standbys were still being filled | |

## IOPS

```sh
PYTHONPATH=tests python3 -m bench.segments iops --segment-mib 64 --queue-depth 2048
```

The load generator sends uniform, verified 4 KiB requests through the client library to a volume of 1.5 GiB. Three runs of each alternate, at a
load average of about 50.

| | One pair | 24 segments | Ratio |
|---|---|---|---|
| Reads | 94,000 (90,000-96,000) | 193,000 (181,000-196,000) | **2.1** |
| Writes | 53,000 (50,000-58,000) | 138,000 (132,000-152,000) | **2.6** |

With segments of 16 MiB and 512 requests in flight, the ratios were 1.6 and 2.3. **The miss:** one client thread serves all segments
of a volume, and it becomes the limit. The generator runs on that thread too, and takes about a quarter of it.

## Writes during snapshots

```sh
PYTHONPATH=tests python3 -m bench.segments snapshots --segments 256 --segment-mib 1
```

The volume takes 5,000 writes a second. Three runs of 4 s without snapshots alternate with three that create and delete snapshots in a loop.

| Segments | Load average | Longest write without snapshots | With snapshots | Create |
|---|---|---|---|---|
| 256 | 47 | 29 ms (20-37) | 32 ms (31-**109**) | 135 ms |
| 256 | 55 | 36 ms (35-37) | 41 ms (36-51) | 140 ms |
| 1,024 | 47 | 38 ms (32-40) | 43 ms (34-**82**) | 380 ms |
| 256 | 90 | 41 ms (33-47) | **70 ms** (64-115) | 207 ms |
| 1,024 | 90 | 94 ms (65-102) | **104 ms** (102-123) | 678 ms |

The snapshots added 3 to 29 ms to the median, but the worst runs exceed the others by more than 50 ms. These runs cannot separate
that from the machine's own delays, so the bound of 50 ms is not confirmed.

## Operations at 16 TiB

```sh
PYTHONPATH=tests python3 -m bench.segment_operations [--segment-gib 16]
```

The volume has 256 segments of 64 GiB, with 64 KiB of data in each. There were three runs, at a load average of 80. A command's time
includes its start. With 1,024 segments, the calls take about three times as long.

| Through | Operation | Time, ms |
|---|---|---|
| Command line | Create 8 TiB; resize to 16 TiB | 105 (67-238); 208 (151-218) |
| | Attach; detach; show | 161 (111-309); 184 (171-285); 85 (62-162) |
| | Snapshot, attached; detached; delete it | 245 (185-276); 375 (335-376); 115 (101-144) |
| | Revert; clone | 223 (150-228); 165 (156-1,407) |
| | Protect; delete; undelete; purge | 113 (87-174); 116 (72-188); 107 (93-182); 173 (140-233) |
| | First backup; incremental of 64 KiB; restore | 1,196 (1,084-1,468); 865 (845-928); 1,909 (1,535-2,354) |
| | Move off a server | 351 (338-734) |
| API | Create; attach; show | 381 (99-416); 68 (64-73); 26 (24-32) |
| | Snapshot under load; forced detach; purge | 229 (114-277); 135 (72-157); 83 (63-146) |
| Library | 4 KiB write during that snapshot's run: median; longest | 0.93 (0.90-1.02); 86 (24-123) |
| NBD | Write each segment; read each after an attach; read each of a snapshot | 505 (438-631); 319 (177-408); 63 (59-123) |
| | Block status of all; trim all, in requests of 2 GiB, one at a time | 3,333 (3,161-3,538); 2,689 (2,519-3,041) |

## The control plane

```sh
build/bin/controller-scale --dir /dev/shm/scale --threads 6 --segments 16    # As in scale.md
```

Two runs had 6,000 servers and 1.44 million volumes. Every hundredth had 16 segments, which makes 1.66 million pairs. They shared a 32-core machine
with a load average of 20 to 30, on which the synthetic servers' heartbeats were up to 1 s apart. Only the first run had failovers and takeovers, in two rounds.

| Measure | Result |
|---|---|
| The leader's start, memory and main thread | 36 to 42 s, 1.6 GiB, and 0.5 to 0.6 cores |
| Placement's main thread in a quiet zone | 0.85 to 0.95 cores |
| 40,000 creates | 16 to 27 s |
| 40,000 failovers | 2.8 and **3.7 s** |
| Takeover of the controller, until all servers are answered | 4.7 and 3.8 s, without a false failover |
| The same for placement | 7.0 and 9.6 s |

The [page on scale](runs-scale.md#the-control-plane) has a link cut and the loss of a domain at this size, without segments.
