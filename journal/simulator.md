# The whole-zone simulator

## Problem

The protocol model has no clocks, disks, copies or code. The production logic needed tests under
the same faults and more, with failures that replay.

## Decisions

- **Judge the disks, not only the reads.** A lost write shows in a read only if the surviving replica
  happens to be the bad one. The simulator also recovers a copy of each member's disk after a power
  loss, at every cutover. In 1,000 seeds with `copy_ignores_writes`, that audit failed 81 and a stale
  read 1. Audits take 14% of the run time.
- **Look at the servers for P2.** With guests' reads alone, `skip_lease_wait` and
  `skip_leadership_check` passed 1,000 seeds: a guest talks to one primary at a time. Comparing the
  servers' leases and roles catches them in 100 and 4 seeds.
- **One victim per run** suffers all destructive faults. The alternative, moving the damage once the
  zone is healthy, cannot know that latent rot in metadata has been overwritten.
- **A subset of faults per seed**, and faults right after commits and a copy's last message, whose
  windows last milliseconds.
- **Worker processes, not threads**, so that an abort fails one seed.

## Bugs found

Each is fixed. The seeds replay only on the commits of the time, so they are not listed.

| Check | Cause |
|---|---|
| `lost_write` | After an agent restart, a read-modify-write took its base from a lone primary that lacked an abandoned write. A rejoin exposed that write to a read, and the patched block then undid it |
| `io_error` | Error markers, in 0.8% of seeds: a read failed although the retained replica had the block, a cutover spread markers while the peer could repair them, and only the source knew the list |
| `io_error` | Repairs that waited for the marker healer used up its pacer. A read also failed when only the peer still listed the block as retained |
| `stuck_tenant` | The retained node was the only possible target, and was never released |
| `stuck_tenant` | Both members were suspect for good if neither had created its replica in epoch 1 |
| `stuck_tenant` | The complete candidate of a lost source refused every later copy |
| `leaked_space` | A replica that appeared between `Register` and `Registered` missed its tombstone. It could also have missed its removal, and then held a lease with an outdated config |
| `leaked_space` | A copy that ended between two attempts never told its target |
| `leaked_space` | A source proposed a cutover before its list of error markers was durable. After a power loss it never released the retained replica |
| `nondeterminism` | A clean stop closed client connections in hash order |

## Failures that narrowed the fault model

These are not fixed. They are limits in `docs/guarantees.md`, and the simulator no longer causes them.

- An old disk forgot its seal and rejoined its former peer before either had heard of the cutover,
  which lost an acknowledged write in 2 of 40,000 seeds. In another, repeated rollbacks let one
  candidate complete twice in an epoch, which left the volume unavailable. An old disk is now installed
  only after the other servers have stored the outcome of the victim's cutovers.
- With three servers in two racks, a stale replica had no target. Every zone now has a spare.

## Wrong alarms

- The client merges queued writes to one block, so an acknowledged write may never reach a disk.
- Zeros do not name their write. Twice the check blamed the wrong one.
- A lease that was sent is not one that arrived, and a restarted server has none.
- The primary's role can leave a server and return while a read waits.
- The network lacked TCP's keepalive, so a half-open connection held a candidate for good.

## Review of these changes

An independent review compared each correction with the promises. The attribution of zeros and the
lease monitor's change exempt no more than the guarantees do. Four exemptions were wider than their
reasons, and are now narrower:

| Exemption | Now |
|---|---|
| An audit skipped a whole chunk that had an error marker | It checks the chunk's readable blocks |
| Any later write could stand in for a merged one | Only one of the same attachment can |
| A superseded read passed if its server had no role at the reply | It passes only if the role has returned |
| After a cutover, any stopped or unflushed server prevented an old disk | Only a member of the sealed config does |

The narrowing of the old-disk fault is no correction of a false alarm: it excludes a real loss, which
`docs/guarantees.md` states as a limit. `early_acknowledgement` cannot judge a write of zeros, or a
write that a pending one replaces with zeros; the audits and reads cover those.

## Not caught

`reuse_segment_early`, `treat_corruption_as_torn_tail` and `skip_grant_wait` each passed 1,000 seeds,
so these runs say nothing about those mechanisms. `skip_seal` is tested by the liveness check that it
fails; `forget_seal` covers the seal's safety. The loss and restore of etcd is not simulated.

## Runs

On a shared 32-core machine, 16 workers ran 386 seeds/s at a load average of 40, and 83 seeds/s at
over 100. The profile is flat; its largest entry was 10%, for copying blocks out of the medium.

| Seeds | Failed | |
|---|---|---|
| 1 to 40,000 | 59 | 54 involved error markers |
| 1 to 60,000 | 3 | After those fixes. Two leaked candidates and one wrong alarm, which now pass |
| 60,001 to 100,000 | 0 | 1.5 M faults, 88,478 failovers, 123,501 cutovers, 424,551 disk audits |
| 1 to 600 | 0 | With AddressSanitizer and UndefinedBehaviorSanitizer |
