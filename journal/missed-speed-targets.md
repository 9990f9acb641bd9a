# The missed speed targets: profiles and last attempts

Version 0.5.0 [misses](../docs/reference/results.md#io) the speed targets that it set against 0.4.0. This entry adds the profiles and attempts that the earlier ones lack.
Each attempt was one switch in one build. Cells are medians (ranges) of alternating runs on an idle machine, and profiles are shares of `cpu-clock` samples on a busy one. **No attempt was kept.** Their code is in the commit "Add the switches of the last speed experiments".

## Deep small writes

[The profile](batching.md#profiles) still has no hot spot: the largest function, `memmove`, has 6%. These attempts aimed at the standby's stream. The first series kept one cluster for each variant, and the second made new ones for each run.

| kIOPS, tmpfs | 4 KiB, first series | Second | 16 KiB, first series | Second |
|---|---|---|---|---|
| Unchanged | 67 (64-77) | 62 (59-64) | 31 (29-34) | 29 (24-30) |
| Rounds of 80 instead of 20 ms, for larger batches and fewer flushes | 77 (69-79) | 67 (60-71) | 33 (33-34) | 27 (26-32) |
| The stream shares small writes instead of copying them | 72 (72-79) | 65 (62-66) | 30 (28-34) | 28 (28-31) |
| 2 MiB instead of 512 KiB in each turn of the loop | 73 (69-76) | | 34 (28-35) | |
| No forwarded writes | 66 (66-75) | | 29 (24-32) | |

All ranges overlap. In the first series, the first three attempts seemed to lower the p99 from 14 to 8 or 9 ms. That was a slow control cluster: in the second, the control had 9.8 ms, longer rounds 9.8 and sharing 12.5.
Longer rounds may gain a tenth for 4 KiB, but leave a standby four times as far behind. Sharing would keep whole receive buffers in memory.

## Single requests

With polling off, the kernel has 57% of the servers' samples: 20% for sleeping and waking, 13% for sends and 7% for tmpfs. The stream's sender and receiver have 2%.

| us, polling off | Unchanged | With the change |
|---|---|---|
| tmpfs write: the log is written before the turn's sends, so the confirmation and the flush's answer leave together (five runs) | 626 (594-693) | 589 (534-642) |
| tmpfs read: the read is queued before its check (five runs) | 337 (318-412) | 317 (288-376) |
| Disk write: `RWF_DSYNC` instead of a write and then a flush | 1,134 (962-1,329) | 1,067 (1,034-1,096) |

The second change also seemed to speed up writes by 3%, which it cannot affect. The third saves the servers 180 of 810 us of processor time, and probably explains why a write on a file has 17 wakeups against 13 in 0.4.0.
It is [unsafe on a full file system](no-space-from-a-durable-write.md), and block devices use it already.

## The p99 of single writes after a burst

The profile just after a burst, with current standbys, equals the quiet one: the kernel has 56%, streams 2% and checkpoints 0.5%. With encryption, the target of twice the quiet p99 holds. The [plaintext miss](standby-streams.md#measurements) was not measured again.

| p99, us | Quiet | Just after the burst |
|---|---|---|
| tmpfs, unchanged | 676 (676-684) | 700 (684-856) |
| ... batches of 32 KiB and turns of 64 KiB, which also cost the burst 12% | 741 (668-750) | 831 (774-872) |
| ... checkpoints yield with requests of 16 instead of 64 KiB | 725 (684-782) | 692 (643-692) |
| Disk, unchanged | 1,974 (1,647-2,540) | 1,565 (1,466-1,761) |
| ... requests of 16 KiB | 1,745 (1,450-1,892) | 1,712 (1,352-1,942) |

## One volume through vhost-user-blk

Under one volume's deep writes through NBD, the primary spends 39% in the kernel, 13% in appending to its store, 10% in `memmove` and 7% in the stream. The attempts aimed at its pipeline and at the agent's wakeups.

| 4 KiB writes at depth 128, kIOPS | NBD | vhost-user-blk |
|---|---|---|
| Unchanged | 69 (64-72) | 100 (97-101) |
| 128 instead of 32 forwarded writes for each confirmation | 71 (70-74) | 86 (64-98) |
| No forwarded writes | 67 (67-71) | 90 (81-96) |
| The agent polls for 200 instead of 50 us behind a deep queue | 69 (67-71) | 97 (86-97) |

## Aged disks

In `storage-bench`, over aging, 4 KiB writes and 1 MiB reads, the kernel has 39% at 67% full and 49% at 92%. Checksums have 10%, accepting writes 18 and 14%, and completing reads 14 and 11%.
A write takes 11 and 16 us of processor time, so the disk's [bytes and requests](measured-disk-costs.md#counts) are the limit. That entry has the [failed attempts](measured-disk-costs.md#options) for both fill levels.

| 1 MiB reads of four aged stores | MiB/s | Requests for each | p99, ms |
|---|---|---|---|
| Unchanged | 2,407 (2,321-2,582) | 6.5 | 15 |
| Reading across gaps that are four times as large | 2,459 (2,411-2,571) | 5.7 | 15 |
| A read-ahead window that is four times as large | 2,309 (1,623-2,358) | 4.1 | 24 |

Each read still transfers 340 blocks for 256, and the disk delivers about 2,700 MiB/s to fio. Fewer requests therefore gain nothing.

## 1 MiB requests on tmpfs

The [profile](batching.md#profiles) and the [failed attempts](batching.md#what-failed) are in the entry on batches.
