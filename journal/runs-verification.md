# Recorded runs: verification

This is the full record of runs from before the release of 0.5.0. The manual has the [current results](../docs/reference/results.md).

This page has the commands behind the [results](runs-overview.md#verification).

## Simulator

```sh
build/bin/bulkhead-sim --seeds 1000000
```

Each seed runs the production code of a small zone under random faults, in virtual time. The [simulator](../docs/internals/simulator.md)
page lists the faults and the checks.

The last sweep had 260,000 seeds from 6000000, at c259a226, and **4 of them failed.** In one, a [rejoin was slow](repairs-slow-a-rejoin.md). In the other three, a bad block was not
repaired although a disk still had it intact, as in one of the [known issues](../README.md#known-issues). Their causes were not traced further. **No million has been run on this commit.**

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

The last check had two runs of 330 s with `--netns` at c259a226: seed 601 with `--segments`, and seed 602 with `--disk-faults`. They had 73 episodes, about
620,000 NBD operations, and 42 comparisons of a whole image with its expected content. Neither violated a promise, and the healthy zone's API p99 was 22 ms.
CI also runs the checker through an upgrade from each release. The checker covers neither S3 stores nor large disks.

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

The last run, with seed 52 at 70786bb on a busy machine, violated no promise. The faulty zone's controller grew from 4.4 to 10.7 MiB with its 47,600 events.
That is 53% an hour, and 9% without the events; the subtraction was applied to the run's record afterwards. Everything else grew by at most 21% an hour.

## Fuzzing

```sh
cmake -B build-fuzz -G Ninja -DCMAKE_BUILD_TYPE=Release -DCMAKE_CXX_COMPILER=clang++ \
  -DCMAKE_CXX_FLAGS='-fsanitize=fuzzer-no-link,address,undefined -fno-sanitize-recover=all'
ninja -C build-fuzz fuzz_frames && build-fuzz/bin/fuzz_frames -max_total_time=900
```

The other targets are `fuzz_nbd_connection`, `fuzz_vhost_user_connection`, `fuzz_disk_records` and `fuzz_node_messages`.
