# Test reliability

One CI run failed on `assert 12 >= 16` in `test_small_copies_run_side_by_side`. To find the rest of its
kind, the tests were read for transient states, sleeps, wall-clock limits, shared ports and random
sequences, and the stages were repeated on fewer cores than CI has, beside builds and simulations.
No failure came from a wrong answer of the product.

## The missed peak

The test polled `active_count` after a kill. With a poll every 5 ms, the peak was 38 to 83 copies in
six runs, and no volume ever waited for a busy server or the budget. The count passed 16 between 15
and 70 ms after the kill, and its height depended on how many writers had arrived by then.

| Option | Verdict |
|---|---|
| Poll faster | Still a sample |
| A low budget, so that the peak lasts | The budget, not the scheduler, would then set the count |
| Pause the controllers, so that no copy finishes | Copies that wait for their cutover count as active, so a serial scheduler would pass |
| A gauge of the peak | A metric that only a test needs |
| **Pause recovery until 150 writers wait, and read the reply to `resume`** | Chosen. The reply describes the first plan: 187 to 191 copies. A limit of 4 per node gives 11, and unlimited requested rates give 2 |

## The number of workers

A hook in `tests/integration/conftest.py` was meant to limit pytest to 8 workers. pytest loads that
file after it has chosen the number, so 32 cores ran 32 workers. Each keeps a cluster with nine etcd
members beside that of its current test. The Makefile now sets the number.

| Workers on 12 cores | Runs | Failed | Cause |
|---|---|---|---|
| 12 | 6 | 1 | The missed peak |
| 16 | 9 | 6 | Some of the 1,500 callers of a hung zone got no response. That is a latency, so the test is now exclusive |
| 24 | 1 | 1 | At a load average of 800, etcd took seconds for a request, and 61 tests failed |

## A saturated disk

Beside four writers at 1.8 GiB/s in all, a run took 400 s instead of 110 s, and four tests failed.
Three were in `test_recovery_plane.py`: placement found the servers slow and moved their volumes, as
it should, and the tests counted those copies. That file now runs on a tmpfs. The fourth needed 25
writes in turn within 0.25 s to show that a limit was removed, and now sends concurrent ones.

## P5 on two cores

Every daemon is a session and gets an equal share of the processor. When zone a restarts or rejoins,
its processes outnumber those of a healthy zone's call, which on real hosts would not meet them.

| Healthy zones' p99, ms; the limit is 200 | `power-blip` | `link-cut` | `mass-loss` |
|---|---|---|---|
| Equal priorities | 282 | 192 | 184 |
| **Zones b and c, the API and the probe at a niceness of -12** | 10 to 24 | 20, 21 | 19, 25 |

Raising the whole control plane, as the stand-in does, gave 23 to 46 ms. But it ranks zone a's control
plane above its servers. In one of six runs on overloaded cores, a create was then refused for the
space that 131 degraded volumes would need.

## P5 on a shared host

One CI run failed P5 in three scenarios that ran at the same time. The other scenarios passed, and none took longer than usual. Its log had no values, so the test now prints them.

| Eight scenarios at once, beside compilers | Healthy zones' p50; p99, ms |
|---|---|
| No stolen processor time | 4 to 5; 10 to 14 |
| The hypervisor steals 30 to 57% | 8 to 31; 57 to 139, and once 229 |

The first guess was the disk, but these clusters are on a tmpfs. Two causes remain, and neither is proven. Stolen time slows every hop of a call, so six scenarios now run at once instead of eight.
One suspension of the machine for 0.6 s would fail exactly the scenarios that are measuring, because nine late calls are 1% of such a run. For an hour the probe omitted time in which it ran on none
of its processors for 150 ms. That was withdrawn: a second reader found it less strict, and real-time threads on all 32 processors saw no such suspension in that hour, only 148 ms on one of them.
The hypervisor did steal 60 to 70% for a quarter of an hour, so stolen time is the likelier cause. Repeating a failed run was rejected too.

## Random sequences

RapidCheck, the fuzzers and the simulator are seeded, so they cannot fail by chance, but any change
shifts the sequence. Of the 87 controller tests under 40 seeds, one failed, under 14 of them: with one
etcd request in ten late, a delete may fail. It now repeats those deletes, and passes 60 of 60 seeds.

## Bounds that had been eased

| Check | Finding | Now |
|---|---|---|
| P5 in the short independent run allowed 2 s | The p99 was 67 ms at a load average of about 60, without any priority | 200 ms. The healthy zone, the API and the probe get a higher priority, as in the scenarios |
| `check-stop` no longer had to fail within 15 s without placement | It fails after 27 s of its timeout of 30 s, which is what the manual promises. It cannot tell an outage from a new leader that collects inventories | The same 15 s, with `--timeout 4s` |
| A call to a hung zone exceeded 3 s once | The timed part included the test's first parsing of `openapi.yaml`, 0.2 s of processor time. Beside 12 busy loops on one core, that took 4.1 s and the call 0.46 s | The document is parsed first, and the bound is 1.2 s |
