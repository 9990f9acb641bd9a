# Recorded runs: verification

This is the full record of runs from before the release of 0.5.0. The manual has the [current results](../docs/reference/results.md).

This page has the commands behind the [results](runs-overview.md#verification).

## Simulator

```sh
build/bin/bulkhead-sim --seeds 1000000
```

Each seed runs the production code of a small zone under random faults, in virtual time. The [simulator](../docs/internals/simulator.md)
page lists the faults and the checks.

For 0.5.0, batches of 10,000 seeds from 50000000 ran on each newest build from 12410d15 to de22e4bc, and 4,000 more on 132b1fcc. **Two of these 204,000 failed,** and none of 15,000 with the bad-block mix.
In 50158024, a second rebuild of etcd restored an idempotency key that the first had dropped. In 50148557, the checker missed a cutover between two nodes of one server. Both are fixed.
The former replays differently in a Clang build than in a GCC build, which was not traced.
Of a further 100,000 seeds on 132b1fcc, [four failed](open-seeds-of-0.5.0.md), and none of 10,000 with the bad-block mix.

The sweep of 0.4.0 had 260,000 seeds from 6000000, at c259a226, and **4 of them failed.** In one, a [rejoin was slow](repairs-slow-a-rejoin.md). In the other three, a bad block was not
repaired although a disk still had it intact. Their causes were not traced further. **No million has been run on this commit.**

Bad blocks have a sweep of their own, because the default mix rarely combines them with several cutovers.

```sh
build/bin/bulkhead-sim --seeds 20000 --faults many_bad_blocks,unacknowledged_rot,promotion,drain,old_disk,kill
```

## Black-box check

```sh
PYTHONPATH=tests python3 -m independent --seed SEED --seconds 330 [--netns] [--disk-faults] [--segments] \
  [--upgrade-from PROGRAM] [--episodes NAME...]
```

The [checker](../tests/independent/README.md) runs real processes under random faults. It records what every client
sends and receives, and then checks that record against each promise.

The check of 0.4.0 had two runs of 330 s with `--netns` at c259a226: seed 601 with `--segments`, and seed 602 with `--disk-faults`. They had 73 episodes, about
620,000 NBD operations, and 42 comparisons of a whole image with its expected content. Neither violated a promise, and the healthy zone's API p99 was 22 ms.
CI also runs the checker through an upgrade from each release. The checker covers neither S3 stores nor large disks.

For 0.5.0, the checker got episodes for groups, schedules and CSI, and `all_features`, which combines them with overcommit and the loss of domains. One check is four parallel runs with `--csi`:

| Run | Options |
|---|---|
| 1 | `--domains --upgrade-from PROGRAM --mixed-episodes snapshot fencing life_cycle --in-order --episodes loaded_group all_features` |
| 2 | `--domains --netns --segments --encrypt-all --in-order --episodes all_features thin_etcd_loss all_features` |
| 3 | `--segments --in-order --episodes group csi_etcd_loss schedule_etcd_loss vhost_user group_etcd_loss standby_promotion` |
| 4 | `--netns --disk-faults --seconds 240` |

| Seeds | Commit | Episodes | Operations | Comparisons | Violations |
|---|---|---|---|---|---|
| 721 to 724 | 0db2700d | 79 | 544,939 | 1,895 | Plaintext in run 2: the checker had not set the default of encryption again after a loss of etcd |
| 751 to 754 | 702eb636 | 79 | 583,302 | 1,918 | Run 2 ended at its last exports: the checker read the members before a planned move |
| 761 to 764 | de5d16e7 | 76 | 491,128 | 1,240 | Run 2 ended in its second episode: a snapshot's create took effect before a loss of etcd, and its repetition found the name taken |

The results page has the last two checks, in which the healthy zone's API p99 was at most 21 ms. About 1,050,000 further operations, with seeds from 701 to 738, lost no write and returned no wrong data either.
Seed 733, a shuffled upgrade with `--domains --netns --segments`, found [a full disk that is not unloaded](full-survivor-is-not-unloaded.md). Their other violations were errors of the checker.
One took a snapshot's `created_at` for a time before its cut, although it is that of the confirmation. In a guest, two encrypted ublk devices kept their content through 36 faults, under a light load.

Reading the code found two losses of data that no run had: a schedule [deleted a group's last consistent run](schedules.md#what-it-may-delete) after an undelete, and a [group revert](group-snapshots.md) raced the deletion of a part.

With snapshots that are taken in turn, the check of a group fails for at least five of six. It did **not** detect the injected `cut_group_in_turn` with `accept_any_cuts` in five episodes, presumably because their cuts are too close together on one machine.
The growth of a mounted ext4 was not run, because `resize2fs` was denied permission there.

Four more runs at de22e4bc, with the seeds 22881 to 22884, had 625,664 operations in 66 episodes and no violation. The first upgraded from 0.4.0 and then used all features at once.
The same four runs at 132b1fcc, with the seeds 56521 to 56524, had 499,123 operations in 82 episodes and no violation.

## Soak

```sh
python3 -m scenarios soak --seed SEED --data-directory /dev/shm
```

The soak runs 24 servers under random faults for 90 minutes. It fails if a promise is violated, or if the memory, the
descriptors or the files of a process grow by more than 25% an hour. A restart would hide a leak, so only processes that
are never killed count. Their growth is the rise from the first third of the samples to the last, comparing the mean of
each third's lowest quarter. The samples begin after a warm-up:

| Resource | From minute | Until then |
|---|---|---|
| Controller, `placement` and etcd of the zones with creates and deletes | 62 | A deleted volume's record is kept for an hour |
| Those zones' etcd files | 72 | They level off one compaction interval later |
| All others | 20 | Caches fill, and etcd keeps up to 10 minutes of revisions |

The record of a replaced disk is never erased, because the disk may return. The controller's history of [events](../docs/operating/monitoring.md#events) is bounded, but would
take 16 hours to fill, so the check subtracts 96 bytes for each logged event.

The run of 0.5.0, with seed 41 at 0db2700d on a busy machine, violated no promise, but **failed one check of growth.** The faulty zone's surviving placement process grew from 12 to 19 MiB between minutes 20 and 58,
mostly in steps of one huge page, which counts as 80% an hour. It then stayed between 18 and 19.4 MiB for the last 32 minutes. Everything else grew by at most 13.4% an hour.

My guess is that the allocator's cache of 4,096 chunks for each size fills slowly. Two soaks of 8 minutes without huge pages support that only in part: the process grew by 1.8 MiB with that cache, and by 1.0 MiB with the default of 7 chunks.
The cache stays, because it is bounded and [saves time in a storm](storm-at-real-size.md). The check is unchanged, and the soak was not repeated.

The run of 0.4.0, with seed 52 at 70786bb on a busy machine, violated no promise. The faulty zone's controller grew from 4.4 to 10.7 MiB with its 47,600 events.
That is 53% an hour, and 9% without the events; the subtraction was applied to the run's record afterwards. Everything else grew by at most 21% an hour.

## Fuzzing

```sh
cmake -B build-fuzz -G Ninja -DCMAKE_BUILD_TYPE=Release -DCMAKE_CXX_COMPILER=clang++ \
  -DCMAKE_CXX_FLAGS='-fsanitize=fuzzer-no-link,address,undefined -fno-sanitize-recover=all'
ninja -C build-fuzz fuzz_frames && build-fuzz/bin/fuzz_frames -max_total_time=900
```

The other targets are `fuzz_nbd_connection`, `fuzz_vhost_user_connection`, `fuzz_disk_records` and `fuzz_node_messages`.
