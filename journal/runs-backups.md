# Recorded runs: backups

This is the full record of runs from before the release of 0.5.0. The manual has the [current results](../docs/reference/results.md).

The conditions behind the [results](runs-overview.md#snapshots-clones-and-backups). The machine is a KVM guest with 32 AMD
EPYC vCPUs and one virtio disk. **Other work kept it at a load of 40 to 90 and shared its disk.** Each figure is the median
(range) of three runs.

## Rates

```sh
PYTHONPATH=tests python3 -m bench.backups --only rates --cluster-directory /dev/shm   # or --store-directory, or neither
```

The benchmark backs up and restores 1 GiB of incompressible data, and times the whole command. Just before each run it
measures the disk and the store with 16 parallel transfers of 4 MiB, by fio or by curl. The S3 server is MinIO on loopback.
Both replicas are on one device, so a restore's limit is half of that device's write rate. The limit does not include the
pass in which a restore reads the volume back.

| Volumes on | Store | Create, MiB/s | Of the limit | Restore, MiB/s | Of the limit |
|---|---|---|---|---|---|
| tmpfs | Directory on the disk | 675 (545-730) | 0.89 (0.63-0.91) | 367 (353-376) | 0.42 (0.36-0.47) |
| tmpfs | S3 on the disk | 387 (342-582) | 0.68 (0.58-0.71) | 315 (267-461) | 0.36 (0.31-0.44) |
| The disk | Directory on tmpfs | 580 (524-580) | 0.62 (0.46-0.67) | 237 (204-303) | 1.02 (0.92-1.33) |
| The disk | S3 on tmpfs | 242 (233-282) | 0.67 (0.57-0.77) | 244 (205-277) | 1.03 (0.89-1.12) |
| The disk | Directory on the same disk | 489 (476-575) | 0.64 (0.64-0.78) | 305 (253-331) | 0.93 (0.88-1.01) |
| The disk | S3 on the same disk | 272 (268-312) | 0.59 (0.58-0.61) | 284 (268-286) | 0.66 (0.63-0.73) |

The ratios vary with the other work. In a second series, the medians for the same rows were 0.71, 0.83, 1.06, 0.64, 0.55 and
0.56 for creates, and 0.43, 0.45, 0.83, 0.67, 0.75 and 0.64 for restores. The results span the medians of both series.

A create takes 3 processor seconds for each GiB with a directory and 4 with S3, mostly for SHA-256, zstd and copies. curl
takes 0.8, so a busy machine slows it less. A create also reads through one server thread, from which fio got 690 to
780 MiB/s over NBD. A restore is slower than a fast disk because it writes and verifies one after the other.

## Incrementals

```sh
PYTHONPATH=tests python3 -m bench.backups --only incrementals
```

Volumes and store are on tmpfs. Each volume has 256 MiB of dense data, and one block in each GiB.

| Writes since the base | Uploaded, MiB | 1 GiB volume, s | 16 TiB volume, s |
|---|---|---|---|
| None | Under 0.1 | 0.09 (0.09-0.13) | 1.4 (0.9-1.8) |
| 256 of 4 KiB, scattered | 1.0 to 1.1 | 0.12 (0.11-0.13) | 1.5 (1.3-1.9) |
| 16 of 1 MiB | 16 to 18 | 0.17 (0.17-0.18) | 1.1 (1.1-1.4) |
| 256 of 1 MiB | 256 | 0.94 (0.89-1.59) | 1.9 (1.9-2.3) |

The fixed part is one request to a server and one manifest entry for each GiB, and the reading of the volume's other
manifests. A server also visits an entry in memory for each written 256 KiB. A fully written 16 TiB volume was not measured.
