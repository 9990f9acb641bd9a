# The independent check

The simulator and the scenarios share their authors' assumptions. `tests/independent` was written
from the design, the command-line contract and `docs/` alone. It records what clients send and get
while real processes fail under load, and checks the record afterwards.

## Promises

The checker's [README](../tests/independent/README.md#promises-and-their-checks) maps each promise
that it checks to a check. These are the rest.

| Promise | Why it is not checked here | Where it is |
|---|---|---|
| Leases hold at 1% clock drift; wall-clock steps do no harm | Processes on one machine share a clock | Simulator |
| A delayed write or etcd transaction never lands on a newer one | Pauses and partitions cause both, but nothing outside can aim at them or confirm that they happened | Simulator, model |
| A replica is deleted only on positive evidence | Only the consequence, lost data, is visible | Simulator's disk audits |
| An etcd member with an old disk never votes early | Votes are not visible. `etcd_disk` checks only the volumes | `test_etcd_recovery.py` |
| Stall bounds; queue order and fairness; behavior at 8% spare | They need a quiet machine or many volumes | Scenarios |
| I/O limits | The client library merges writes, so NBD counts are no bound | `test_operations.py` |
| Certificates, input limits, the audit log, metrics | They do not depend on faults | Integration tests |

## Method

Every write carries a unique id in each separately addressed range, so each range is a register
whose linearizability is decided without a search. That test is compared with an exhaustive search
on 2,000 small histories. A zero extent in a block-status reply counts as a read of zeros. At the end
the servers are killed, and each member's disk is exported and counts as a last read.

Signals drop no unflushed data, so the first version could not check the word "durable" in P1. The
disk episodes put each server on a loop device over nbdfuse and an nbdkit plugin with a volatile
cache: 30% of the sectors reach the file early, and the rest at a flush. Killing nbdkit is a power
loss, and stopping it is a hung disk.

No episode let both members seal one epoch, or rolled a disk back to a time when it held a seal or a
complete candidate. `cutover_race` does both, with the controllers paused. Its first version passed a
build in which a sealed member rejoins: the winning candidate then lacked acknowledged writes, was found
stale, and was replaced before anyone noticed. It now sets the budget to 0 before the controllers
resume. It does not complete two copies on one disk. That takes a rollback without a controller, which
is outside the fault model for the disk's other volumes.

## Findings in the product

| Finding | Episode | Result |
|---|---|---|
| A server that restarted with its two ports exchanged answered a replication link on its recovery port, and the pair never rejoined. This probably explains one recovery of 56.8 s, which ended about when the migration limit allows a copy | `address` | Fixed in c75f3e9 |
| After a rollback a node created every later replica as suspect, so a new volume on two such nodes stayed unavailable | `old_disk`, `life_cycle` | Fixed in bbfc702 |
| With an emptied etcd, the controller told an agent that its attachment had ended, and the guest got `EPERM` | `etcd_loss` | Fixed in 0f5843f |
| A volume that has been copied twice in 330 s stalls for 60 s when a third member falls silent, although the earlier two had only stopped and returned | `server_loss` | Fixed: outside a storm the migration limit now holds a writer for 5 s |
| After `volume resize` had returned, a new NBD connection got the former size. The primary had been paused and had lost its controller | `life_cycle` | Not fixed: a handshake waits at most 1 s for the primary, by design. `docs/using/attaching.md` now says so, and the checker allows it during faults only |
| A healthy volume stalled for a further 14 s after its primary had returned at a new address in the same epoch, in 2 of 25 repetitions. The mirror has no news then, and the client's queries to the controller had backed off to 10 and 19 s | `address` | Fixed: it no longer backs off while only the primary fails |
| `etcd restore --json` printed a log line before its document. The command line had left spdlog on standard output | `etcd_loss` | Fixed |
| A volume that was deleted after an etcd backup came back as `unavailable` and held space, if one of its members in the backup had since got a new disk | `etcd_loss` | Fixed: the other member's report now decides |

## The runs after the last fixes

At fd9ddfc, after a fix to the counters of a rebuild, seeds 4011 to 4013 ran for 240 s each: one with only
`etcd_loss`, one with `--netns` and one with disk faults. They had 598,429 operations, 531 faults and no
violation. The longest recovery took 6.2 s, and the healthy zone's p99 was 35 to 49 ms.

The main series was at commit 6b02327. Seeds 3001 to 3014 ran three at a time, for 330 s each
(3014: 250 s), with 3 to 6 servers and one or two shards. Seed 3011 ran twice. Nine runs had `--netns`
and five had disk faults. Other tests held the load average at 33 to 199, and at up to 1,196 in three runs.

| | 15 runs |
|---|---|
| Episodes, of all 28 kinds; faults | 643; 3,782 |
| NBD operations | 5,197,082 |
| Calls to the healthy zone; to the hung zone | 83,369; 49,239 |
| Checked outcomes of management calls | 2,022 |
| Longest recovery after an episode | 6.4 s |
| The healthy zone's p99; while the other zone was hung | 14 to 37 ms; 13 to 48 ms |
| Violations | `wire_rate` in seed 3011, by a [fault of the checker](#faults-of-the-checker). No other |

With the corrected meter, the busiest second of 39 `wire_budget` episodes used 56% of the budget.

Of 32 losses of a member, nine stalled writes for over 5 s, and the longest for 8.4 s. That one was not
reproduced. In a traced repetition, a stall of 6.6 s was 0.5 s of detection, 5 s of the migration limit,
and the copy of a 1 MiB volume, which was granted only 256 to 512 KiB/s while placement took it to have
16 KiB left.

## Earlier runs

Commit 7985dd1, on one machine with 32 cores and the data on tmpfs. Six clusters ran at a time, with
3 to 6 servers, one or two shards, and up to 300 or 600 requests a second on each of four volumes. Seven of
the twelve runs had `--netns`, and eight had `--disk-faults`. Together they drew all 27 kinds of episode.

| | Seeds 1001 to 1006 | Seeds 1011 to 1016 |
|---|---|---|
| Seconds of episodes in each run | 480 | 450 |
| Load average | About 180 at the start, 25 at the end | 22 to 39 |
| Episodes; faults | 302; 1,807 | 382; 2,309 |
| NBD operations | 2,562,488 | 3,063,190 |
| Calls to the healthy zone; to the hung zone | 28,459; 17,306 | 45,240; 111,504 |
| Checked outcomes of management calls | 1,241 | 1,588 |
| Longest recovery after an episode | 6.3 s | 6.1 s |
| The healthy zone's p99 | **215 to 252 ms in four runs**, 148 ms in one; one run had no second zone | 12 to 13 ms |
| Violations of any other check | 0 | 0 |

The first round missed P5 while other work overloaded the machine. In all four failed runs, each
minute's p99 was 0.17 to 0.57 s for six minutes, and then fell to about 0.01 s in the same minute, when that
work ended. The second round has new seeds and the same limit. Nine creates in those four runs failed,
each within 0.1 s of a restart of the API; they count as misses.

Five `server_loss` episodes stalled writes for 43 to 61 s, which matches the migration limit.

Before that, 47 runs on earlier commits had 1,086 episodes and 8.5 million operations. None saw a lost
write, a wrong read, an acknowledgement with one copy or traffic over the budget.

The check was repeated on commit 6fdcb78, after a fix to block repair: seeds 2001 to 2005 at once, for
330 s each, at a load average of 43 to 48. Two runs had `--netns`, two had `--disk-faults`, and one had only
`bit_rot`, `scrub` and `error_marker`. They had 253 episodes of every kind but `standby`, 1,495 faults,
1,510,331 NBD operations and 1,447 checked outcomes, and **no violation**. The longest recovery took
6.1 s, and the healthy zone's p99 was 12 to 13 ms.

## Faults of the checker

- `api_latency` fails when the machine is overloaded. At a load average of 170 on 32
  cores, seed 332 saw a p99 of 0.25 s.
- A forced detach seemed to take two minutes. The checker had stopped the former client inside the
  partition, and waited out that client's own 120 s drain timeout. The command's timeout is 90 s.
- Calls to a hung zone seemed to outlast their 5 s deadline by over a second. The time included the
  handshakes of 600 Python threads, and then their waits for the interpreter's lock. The callers now
  share one event loop, and the same limit holds.
- An etcd member exited after a loss of etcd: the checker had skipped the documented step that undoes
  a member's replacement.
- A server with two shards seemed to crash. It had refused a corrupt log, as documented, but only after
  `dev start` had returned.
- Recovery seemed to exceed its budget by 3%. The meter counted a fixed range of ports, and `address`
  episodes had moved the servers' replication there. It now reads each server's configuration.
  A second reader found that it counts the same two directions, against the same limit.
- A standby seemed to save nothing. `standby_count` counts it from its first byte, and no field says
  how far it lags. The checker now waits until its grant falls.

## Controls

Each is `bulkhead-test` with one injected bug, and 30 s of one kind of episode unless stated.

| Injected bug | Episode | Failed check |
|---|---|---|
| `skip_primary_proof` | `split_brain` | `linearizability` |
| `release_lease_on_reset` | `split_brain` | `linearizability`, `fencing` |
| `skip_detach_fencing` | `split_brain` | `fencing` |
| `acknowledge_without_mirror`, now with `skip_primary_proof`, because a write also waits for a confirmation | `partition`, `failing_disk` | `two_live_copies` |
| `catch_up_without_data` | `partition` | `linearizability` |
| `copy_ignores_writes`, `promote_incomplete_copy` | `move` | `linearizability` |
| `ignore_checksum` | `error_marker` | `linearizability` |
| `ignore_grant_rate` | `wire_budget` | `wire_rate` |
| `skip_rollback_check` | `lone_old_disk` | `linearizability` |
| `skip_log_flush` | `power_loss` | `recovery`: a server refuses its log |
| `acknowledge_before_mirror_flush` | `power_loss`, 130 s | `recovery`: a volume does not return |
| `naive_recovery` | `rejoin` | `outcomes` |
| `shared_worker_pool` | `sick_zone` | `api_latency` |
| `can_pair()` edited to ignore the seal | `cutover_race` | `recovery`: the winning candidate is stale |
| No bug, and the default scrub interval | `scrub` | `recovery` |

`skip_rollback_check` first passed `old_disk`, because a peer or a client always knew better; that
led to `lone_old_disk`. `acknowledge_before_mirror_flush` passed two runs of 30 s: it shows only when
the mirror's disk is the slower one and the primary's is lost. `skip_checkpoint_flush` passed 30 s of
`power_loss`, where the log's next flush closes its window within milliseconds. The build that
ignores the seal passed 100 s of five other kinds of episode. `rebase_proposal` passed 100 s of
`cutover_race`, probably because one proposal commits before the other member has registered again.

`configurations`, `availability`, `rejections`, `block_atomicity` and `io_errors` have only the
falsified records of `test_independent.py` as controls.

## Second review of changed tests

| Change | Verdict |
|---|---|
| The Linux guest replaced the boot-sector guest | Weaker: no write was in flight when the agent was killed. Restored |
| The format test's bound on overhead | Tighter at every capacity. It had dropped the replica limit, which is restored |
| The simulator's exclusion of unwitnessed rollbacks | It used to skip the rollback, and now restarts the server instead. That happened 7 times in the 3,410 rollbacks of 4,000 seeds, all of which also pass without it. It covers a cutover that is only proposed |
| Small scenarios on tmpfs | The limits are the same, but etcd's flushes are free, so P5 on a real disk rests on the larger sizes |
| `mass-loss` accepts `no_space` as proof of a grant | As strict, with its new check of the bytes copied after the pause |
| Small `gray-failure` has 1.5 times the capacity | Weaker: only the stand-in evacuates at 8% spare |
| Separate machines: P3 has a margin of 0.1 s | Slightly weaker. It rests on a clock offset that was not measured |
| Rates need a unit; the full-file-system test waits for placement; `placement-outage` has two backlogs | As strict or stricter |
| The simulator does not audit a candidate whose cutover was lost with etcd | Justified, but too wide. In seed 92692 the source's disk was also rolled back to before its seal; the former pair stored every write, and the rebuild named that pair. Without a rollback the seal must hold, so the exemption now needs one, and a complete candidate |

The same review found no defect in `confirm_bad_block()` or `count_volumes_by_health()`. Without the
confirming read, both `ReadThatPredates` tests fail. The one with a write fails on the needless fetch, and
does not reproduce the undone write.

A later review changed the product, where that was cheap, to see whether the new test fails.

| Change | Verdict |
|---|---|
| The soak's estimator of growth | As strict. Replayed on three recorded soaks, it finds their leaks: 99, 127 and 59% an hour in `placement` (before: 100, 127, 58), and 43, 45 and 53% in a controller. One run's descriptors go from 10 to 20% an hour, near the limit of 25 |
| The soak judges etcd's files from minute 72 of 90 | Justified: they are level from minute 75 in both full runs. The period is as long as before, and an added leak of 22% an hour fails |
| The migration limit's tests | They follow the new rule. A hold of 5 s in a storm, of 60 s or 2 s outside one, and a standby that lifts the limit each fail a test |
| Concurrent copies are counted in the reply to `resume` | A higher limit, 64 for 16, though only on the first plan after a pause. Four copies per node give 12 |
| The deferred writer's test repeats failed deletes | As strict. Both versions fail if a batch or a rewrite can undo a delete |
| The repair that races with a write | Stricter. It checks the data, and fails without the confirming read |
| The background budget allows for preemption | As strict, to within one callback. A budget of 10 ms fails |
| The removal of an I/O limit is checked with concurrent writes | As strict. Both cases fail if the limit stays |
| A token's expiry | Stricter: it must not come early |
| The hung zone's test is exclusive; waits for Prometheus and for a socket; private loopback addresses; the recovery plane on tmpfs | The same assertions |
| The small scenarios give the healthy zones priority for the processor | Easier conditions for the same limit, and justified: zones share no processor. `shared_worker_pool` still fails P5. The independent check changes no priorities |

## The check after invariants 5 to 12

This check was made by a reader who wrote none of the fixes since 48ff492. Unlike the first, it also read the
code, to choose what to reproduce.

### What became stricter

| Promise | Before | Now |
|---|---|---|
| A read changes only with a new write | An unanswered write could apply until the next overwrite | It applies before any later request, or never. A client that reconnects first reads the ranges of its unanswered writes. Episodes `client_exit` and `departed_writer` |
| A reported fence holds | Under faults, only from the next attachment's first reply | From the call's success. `pending_fence` forces a detach while the members are down, and restarts them without a controller |
| One writer | The next attachment was always on the other agent | It may be on the same one, while the fenced client reconnects. `second_agent` gives two agents one name |
| No last copy is deleted | Only the loss of data showed it | `last_copy` compares exports of a former member before and after it has run alone |
| No space leaks | Any surplus | The same, except a `later_writes` copy when another server has just restarted, or a copy on a disk image. The checker records and discards those. The scenarios allow the first case |
| Success means effect | | Late calls, reused keys and a detach of another host must be refused |
| P4 | The budget that the product reported | The configured budget or copy limit |
| A rebuild | `accept-volume` for every volume | Only `rebuild accept`; the listing must then be exactly the live volumes |

As controls, 48ff492 fails `linearizability` in 50 s of `departed_writer`, and `fencing` in 30 s of `pending_fence`.

### Runs

There were 24 runs on successive builds, the last at 50f6859, at a load average of 25 to 100 on 32 cores. They had 666
episodes of every kind but `standby`, 3,188 faults and 2,435,020 NBD operations. The longest recovery took 6.2 s, and
the healthy zone's p99 was 16 to 40 ms. Two runs reported a violation, each by a fault of the checker that is listed below.

Nine of the runs were rolling upgrades from 48ff492, four in the documented order and five in a random one. Each
restart was followed by a failover with a re-mirror and by further faults. The feature level rose by itself in all.
No upgrade included bit rot or a loss of etcd while the programs were mixed.

### Findings in the product

All four came from reading where the rebuild meets another mechanism, and were then reproduced on real processes. No
random run found them: its volumes are created before etcd is lost, and it promotes nothing.

| Finding | Result |
|---|---|
| While a rebuild was unaccepted and a volume's servers were late, a create took its name. The name then stood for a blank volume, and the real one was renamed | A create waits for `rebuild accept`. Giving the name back later would be as wrong for the new volume's user |
| In the same state, a listing omitted that volume and reported no doubt | The zone is named in `unreachable_zones` |
| Two members that had missed a promotion returned first after a loss of etcd, and confirmed their config. They kept serving old data after the promoted pair was back | A former member with a later history makes them stale. Until it starts, nothing can know of the promotion; `docs/operating/etcd-recovery.md` lists that |
| `etcd backup` replaced any file, a running server's disk included | It replaces only a backup or an empty file |

These suspicions were wrong. A session checks requests against the committed size, so space that is only reserved
takes no I/O. A fence that one member has stored survives a restore, which now has a test. `disk erase`, `format` and
`relabel` refuse a disk in use. A volume returns intact after both of its servers have run on substitute disks. By
reading, an attach that etcd loses before a member has stored it cannot have written, and its secret differs from its
successor's.

### Faults of the checker

- A last copy seemed to change. A volume of 1 MiB had been copied in the 60 ms between the kills of its two members,
  and from there back to the former member; its server then held all four volumes. The budget is now 0 at that point.
- A fence seemed to fail during an upgrade. The agent was still of 48ff492, whose socket path lets a fenced client
  reach the next attachment. Until the upgrade is complete, the checker attaches on the other agent.
- No run met a kept copy at first, so that check was idle. A restarted source is copied only after about 2 s, and the
  episode had ended by then. It now waits for the copy, and met five kept copies in 21 episodes.

### Review of the tests changed since 48ff492

| Change | Verdict |
|---|---|
| The outage and maintenance tests wait for an empty queue at budget 0, instead of counting copied bytes | Weaker: a copy that is requested briefly passes. Both counts are back, in exclusive tests |
| Either member may count a lost block | Slightly weaker. It must be the primary again unless the volume has failed over |
| The checker's `etcd_loss` accepted every volume | Weaker. Removed |
| The read that repairs a block is repeated; budget 0 is set earlier; a detach is seen to wait | As strict |
| The error-marker tests, the connection that outlives its stream, and the tombstone of an absent node | Replaced by `InheritedBadBlockTest`, `VolumeServerTest` and `TombstoneTest`, which cover the same cases |
| A rebuild's counters no longer follow the wall clock; a repeated detach is refused | They follow the new rules |
| The simulator turns off most checks after an unwitnessed rollback | That fault is new and outside the fault model, and `deleted_last_copy` stays on. Such seeds count among the 4,000, so fewer of them check everything |
| The simulator's `fenced_io` lost its exemption; the models and fuzzers | Stricter, or unchanged |

## The check after relay, delta copies, the overlay and the I/O scheduler

Another reader who wrote none of the code made this check, at c2e5a1d and a load average of 50 to 90.

| Run | NBD operations | Faults | Violations |
|---|---|---|---|
| Seed 7101, `--netns`, 180 s | 143,212 | 155 | 0 |
| Seed 7102, 180 s | 143,800 | 157 | 0 |
| Seed 7103, an upgrade from 48ff492 | 149,773 | 139 | 0 |
| Seed 7104, only `relay`, 90 s | 77,423 | 57 | 0 |
| Seed 7109, network episodes and copies, 90 s, at fd00add | 67,043 | 68 | 0 |

No episode required a relay or metered one, and the scenarios had rightly dropped P3's write gate for cut links. The new
episode `relay` cuts all links between servers, meters the wire, expects writes, and then fails relayed members. With
`relay_ignores_budget` it fails `wire_rate`, and with `acknowledge_without_mirror` only `availability`.

A build with added log lines showed that the checker reaches the other mechanisms. In 60 s, 12 of 21 copies reused data,
and 19 checkpoints wrote to the overlay. It is a weak check of delta copies, though: `copy_ignores_dirty_chunks` and
`copy_omits_trim_versions` passed 30 and 40 s of `server_loss`. It checks nothing of the scheduler's fairness.

No reproduction of the known faults shows one. Three time out at a step that must now be impossible: a rolled-back primary
is not copied, and a deleted volume does not become healthy after a restore. They pass, or are refused, without that step.
One counted a read that waits for the absent member as a changed read. Comparing that read's eventual answer instead fails on
48ff492 and passes now, in all three modes.

| Change since a61263a, or in the simulator | Verdict |
|---|---|
| `frozen_clock` suspended `two_primaries` and both budget checks for the rest of the run | Too wide. They resume 6 s after the pause; 2,200 seeds with that fault pass |
| An unwitnessed rollback suspended `shared_rack` | Too wide. Only a promotion can break it, so it stays on until the operator promotes |
| That rollback suspends ten more checks, for all volumes | Wider than needed for a volume that was never on the old disk. Not changed |
| The simulated operator discards kept copies | Justified: only for a documented reason, and the audits go on. After a rollback or a loss of etcd it excuses every volume |
| The scenarios' disk checks skip cached copies | Weaker: a deleted volume's cached copy passes. The simulator and `CacheIsDeletedWithItsVolume` check that |
| `link-flap` has a larger budget for relays; its limit on copied bytes is a check instead of a target | Required, and stricter |
| `is_released`, `--restart-only`, 95% of the link, and the tests of `DiskQueue` and `NeighborGuard` | They follow the new behavior, or `IoSchedulerTest` replaces them |

One of 4,300 simulator seeds failed: 1542 with `--faults unwitnessed_old_disk,pair_crash,drain`, in `leaked_space`. Two
caught-up standbys took the whole background share of a small budget, so a background move that had begun kept a rate of 0
and its reserved space. No data was at risk. At fd00add that seed passes, as do 3,000 others, but the rates of standbys are unchanged.

## The runs of version 0.2.0

Seeds 3001 to 3014 ran three at a time at 6b02327, on a 32-core machine that other tests loaded. The
healthy zone's API p99 was 14 to 37 ms. Seed 3011 first exceeded the budget, because the checker's meter
counted replication ports; it passed with the corrected meter. Seeds 4011 to 4013 ran for 240 s at fd9ddfc,
one of them with only `etcd_loss`: 598,000 more operations under 531 faults, without a violation.

The fuzz targets ran for 15 minutes on one 8-core machine at 22a7ff3, without a failure.

| Target | Cores | Inputs |
|---|---|---|
| `frames` | 1 | 6.6 million |
| `nbd_connection` | 2 | 3.0 million |
| `disk_records` | 1 | 1.0 million |
| `node_messages` | 4 | 221,000, of at most about 50 bytes |

## The check after segments, snapshots, backups and live migration

Another reader who wrote none of the code made this check. [The method](runs-verification.md#black-box-check) has its totals.

The checker had no episode for live migration, clones, backups, promotion or the controller's grants, and none that aimed a
fault at a call. The simulator never loses etcd while a call is pending. The volumes under load were also rewritten too soon to
show a missed chunk. The new episodes therefore use a volume with one sequential writer, whose content is compared with a model.

### Controls

| Faulty product | Episode | Check that failed |
|---|---|---|
| `write_shared_row` | `tree_etcd_loss` | `contents` |
| `fetch_keeps_later_chunks` | `tree_disk_loss` | `contents` |
| `revert_keeps_head` | `segment_revert` | `contents` |
| `copy_ignores_dirty_chunks` | `dirty_copy` | `contents`, on the new mirror's export |
| `delete_on_removal` | `promotion` | `recovery`: no copy is kept |
| `fence_first_segment`, `fence_by_lease_expiry` | `segment_fence` | `outcomes` |
| `resend_after_handover` | `migration`, at 600 requests a second but not at 100 | `linearizability` |
| `keep_fenced_session` | `migration` | `io_errors`, `recovery` |
| `ignore_grant_rate` | `wire_grants` | `wire_rate` |
| 48ff492 | `controller_grants`, `relayed_calls` | `availability` |

`single_writer` has only falsified records as its control. `unconfirmed_resize` passed `segment_resize`,
`release_without_snapshots` passed `tree_former_member`, and `accept_unconfirmed_config` passed `tree_etcd_loss`.
`copy_ignores_writes`, `promote_incomplete_copy` and both bugs about trims passed `delta_copy`, which therefore has no control of its own.

Two episodes passed their controls at first:

- `dirty_copy` cut the mirror off, but a primary logs a write only once the mirror has confirmed its role. The episode now
  drops only large packets.
- `segment_fence` made one call, which fails at once while a segment's members are down. Only its repetition can succeed too early.

### Faults of the checker

- The healthy zone's probe sent `purge=true` to the API of 48ff492, which refuses it, so an upgrade run failed P5.
- `dirty_copy` exported a volume without segments with `--segment`.
- `promotion` expected a write with two of three servers down, and `segment_resize` a rebuild's acceptance with a server down.

### Review of changed tests

| Change | Verdict |
|---|---|
| df210f2: two bounds on disk writes rise, from 16 to 18 blocks and from 75% to 80% | Looser, for the second copies of the metadata. No check of data changed |
| df210f2: a full file system no longer ends the server; a damaged data block no longer fails the log | They follow the new rules, and new tests cover both |
| 404a2e3: under the sanitizers, 50 seeds instead of 250, and no control | The release build is as strict. Memory errors have a fifth of the seeds |
| 5c7c405: checks are suspended for each volume | Stricter. The other volumes are now checked to the end |
| d029f71: `unstored_fence` skips the segments of an unfinished resize | As strict for every segment that a client can address |
| A read that waits across an unwitnessed rollback | As strict. A client must still read its own writes |
| The simulated operator adds a server while a former member holds needed blocks | Too wide: it did so even when another target existed |
| An undelete may fail after the zone was full | Too wide: one refusal excused all later deletions too |
| `long_turn` is off in the audit of snapshots | Justified, but it stayed off for the guests' last reads |
| etcd is not lost before a migration's start is stored | It matches the other calls, but excludes an I/O error that the guarantees did not list |
| A clone's create may fail for a bad block | Slightly too wide: it needs no damaged disk |

With the operator, the undelete and `long_turn` narrowed, 9,500 mixed seeds and 1,500 with scattered rot pass.

## A replaced primary that the API still named

Seed 9108 reported 26 updates that were acknowledged while their primary was paused. That server had been killed 0.7 s earlier, and its pairs'
cutovers were withheld from everyone but it. It restarted, and the pairs resumed 25 ms after its registration, so it had evidently passed the configs on. It
was paused before its acknowledgement, and the controller published the cutovers when the leases from before the kill expired, at one time for each of its two
shards. The check took the API's answers of that second for proof of membership. Using an answer that names the stopped server as primary only from
a lease term after the stop cleared that record. It was not enough. In seed 9201, a primary with a hung disk kept renewing its lease, and 143 updates were acknowledged in the
0.83 s before its replacement was published. The lease term now counts from the end of the update. Both causes are inferred from the timing and the code,
because a commit is not logged. The check has since been [made strict again](p3-check-was-blind-for-a-second.md).
