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
- **Sweeps with named faults** (`--faults`) besides the mixed ones. Four to six kinds at once found the
  empty replica after a rollback in 8,000 seeds, which about 500,000 mixed seeds had missed. They also keep
  the tests of rare injected bugs fast: `forget_seal` fell to 2 in 10,000 mixed seeds as kinds were added.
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
| `leaked_space` | After a tombstone, one delayed message created a candidate and another made it a member, and members never ask for their config. A candidate that only peers have promoted now does |
| `nondeterminism` | A clean stop closed client connections in hash order |

### Error markers

The first million seeds left 15 `leaked_space` failures, and an earlier sweep one `io_error`. Printing
each holder's record at the failure sorted them at once: every one had a retained replica.

| Symptom | Cause | Fix |
|---|---|---|
| `leaked_space`, 12 seeds | The primary had lost its list of markers, and only a primary with a list proposed the release. The flush before the cutover closed this for a power loss, but not for an old disk | A primary without a list proposes the release once its paired peer has no marker |
| `leaked_space`, 3 seeds | The list held 256 blocks, and one bad checksum page takes up to 1,024. The rest stayed unreadable and the retained replica stayed | A mask for each of 256 chunks. Beyond that, the cutover waits for repairs as it does for any last copy |
| `io_error` | A block left the list before the write to it was logged. A power loss kept only the removal, and the primary's copy of the write then rotted | The write is logged first. A restart removes the blocks of the uncommitted writes that came after the list |
| `io_error` | A move's final pass found a bad block after the seal, while another replica was already retained. Only the check before the seal protected a last copy | The attempt ends, the epoch is unsealed, and the block is repaired |

Ranges instead of masks were rejected, because each write can split one and the record is bounded.
Using the store's own error markers as the list was rejected too: a later cutover adds markers for
blocks that the retained replica holds in an older state.

The marker healer had its own requests, replies and pacing. It now only names the blocks, and the
repairer asks the retained replica. Repairs take turns, because in address order those that waited
for the peer could use up the pacer on both members.

### Empty replicas

A node creates a replica when a config names it and it has none. That is right for a new volume, and
the replica was trusted unless the same process had been told of a rollback.

| Symptom | Cause | Fix |
|---|---|---|
| `lost_write`: a copy of zeros replaced the volume | An old disk was told of its rollback and of an earlier config, because the one that named it was still withheld. It restarted, got that config, and trusted its new, empty replica | A cutover sets `were_replicas_created`, and a replica created for such a config is suspect. A rollback also outlasts a restart while a lost replica waits for space |
| `lost_write` in 1 of 2,400 seeds, as soon as the loss of etcd was simulated | Only the removed member had heard of a cutover, and had deleted its replica and config. The rebuild named it again | The rebuild takes the complete candidate in its place, and sets the same flag |
| `fenced_io`, `early_acknowledgement` | A deleted volume came back from the backup, and a member served it from an empty replica | The same flag |
| `unhealthy_volume` | The backup had two disks of one server in service, and the rebuild waited for the former one | It waits for no node whose server has reported with another disk |
| `lost_write`, caused by the second fix | A source forgot its seal with an old disk, and the pair took more writes. The rebuild then took that source's outdated candidate | Only a sealed source's cutover is redone |
| `io_error` | An old disk showed a later version of a record that still waited for a server. That started a full rebuild, which dropped a new volume that no member had stored | Such a record proves no loss |
| None; found by reading | A rebuild without some servers trusted a config that both its members held. One of them may have sealed it, and the volume may have moved twice since without them | A volume with a sealed or rolled-back member waits for the missing servers |

Keeping a removed replica until a new member has stored the cutover would prevent the second row at
its source. It was rejected because every move would hold its space for another round trip through
the controller, for a case that needs the loss of etcd.

## The second million

Seeds 1 to 1,000,000 at 5bdc113 had six failures, of three kinds.

| Seeds | Check | Cause | Fix |
|---|---|---|---|
| 102266, 191216, 951237, 966737 | `stuck_tenant` | A complete candidate counts its source's uncommitted writes as committed. It lost its race, won a later one from the other member, and then went back to an image of the first. Its higher sequence number made the only good replica mark itself stale | Sequence numbers are compared only between members that record the same cutover |
| 614817 | `budget_exceeded`, by 0.4% | Only the requests of a repair were paced. A hung flush collected 73 replies, which left at once | The replies are paced too |
| 995003 | `stuck_tenant` | A delayed duplicate of a drain call took effect after the call that ended the drain. The product orders no operator calls across connections | The simulated operator repeats its last call |

A sweep of disk faults alone then gave one `io_error` in 30,000 seeds. A read waited on a hung disk while
its bad block was repaired, and started a second repair from a peer whose copy had rotted since. The
first fix read the local block again before it reported a loss. That covered the symptom only.

The third million, at 7985dd1, had three failures.

| Seed | Check | Cause | Fix |
|---|---|---|---|
| 440629 | `stale_read` | The same outdated read, but older than an unacknowledged write. The repair fetched the peer's earlier content while a rejoin sent it the write, and the replicas differed | Every repair begins by reading the local block |
| 92692 | `lost_write` | A wrong alarm. A cutover was lost with etcd before anyone heard of it, an old disk lost its seal, and the former pair went on. The audit expected their writes on the candidate | Such a candidate is not audited until the rebuild has committed a config |
| 641011 | `stuck_tenant` | Seven rollbacks of one disk let it complete twice in one epoch, from different sources, and then return to the first | At first none; see [below](#a-candidate-of-the-wrong-source) |

The fourth, at c409fa7, failed only that last seed.

The simulator missed one more, which `link-flap` found on real processes: a source closed its link during
a partition, the reset was lost, and the candidate stayed until TCP's keepalive, 75 s later. The
simulated network had always delivered a close, and allows ten minutes for convergence. It now loses
resets, and an idle target probes its source.

## A candidate of the wrong source

In seed 641011 both members sealed epoch 1, the primary at sequence 32 and the mirror at 29. One node
completed a copy from the primary, lost it with an old disk, completed a copy from the mirror, became
that node's peer, and returned to the first image. A cutover was identified by its epoch alone, so the
image passed for the winner. Its committed sequence of 32 made the only good replica mark itself stale.

This was first documented as a loss of availability. That was wrong. If the new pair has written up to
the image's sequence number, the two pair with different content, and a read after the next failover
returns a write that was never acknowledged instead of one that was: a violation of P2. No seed had
shown it. Two unit tests, `OldImageOfACopyFromTheRemovedMember*`, reproduce both outcomes with two
rollbacks.

| Option | Result |
|---|---|
| Keep the source's committed sequence in the candidate | Not built. A replica needs the range of each uncommitted write, so `FinishCopy` and a new log record would carry up to 1,024. It relies on the rule for suspect replicas, so an image that rejoins without the controller could still pair at an equal sequence |
| Only report the lower committed sequence in a rejoin | Not built. It has the same gap, and the candidate could not send the writes that it claims to be ahead by |
| Record the source, and promote a candidate only as its peer | Chosen. The image is stale as soon as it sees the config, without a peer or a rollback check. One field in the replica's record. Both tests and the seed pass; the seed still has both copies |

The rebuild of etcd could pair a sealed member with any complete candidate in another rack, and that
candidate would now be stale. It takes only the member's own candidate, which needs no check of racks.

The fifth million had no failure: seeds 1 to 350,000 at 5d66b3d, and the rest at 029576a.

Seeds 1 to 350,000 then ran at 029576a too, and 95787 and 280882 failed with `record_regressed`. etcd was
restored twice. The first rebuild added 1,024 to a volume's version, and only a server that missed the
second rebuild heard of that. The second started from the same version and reused the number. No
wrong read was seen, but a later rebuild picks the highest version, and could have picked the lost one.

| Option | Verdict |
|---|---|
| Wait for every server | Rejected: one dead server would stop the zone |
| Count rebuilds in etcd | Rejected: the count is lost with etcd |
| A random gap | Rejected: distinct, but the second may be the smaller |
| At least 1,024 times the Unix time in seconds | Both seeds pass, but 35132 then failed, the only one of 130,000. The first rebuild had a clock 19 hours ahead, and a client that had seen its epoch refused the second one's |
| That, and past every reported incarnation, which the rebuild raises likewise | **Kept.** Any server that has registered since the first rebuild stands in for the clock. All three seeds pass, and so do seeds 1 to 150,000 |

The unit test for seed 440629 had passed without its fix, because the mirror received the write before
any repair could start. It now holds the mirror's read of the old content until the rejoin has
delivered the write, and without the fix the primary returns the old content.

## Failures that narrowed the fault model

- An old disk forgot its seal and rejoined its former peer before either had heard of the cutover,
  which lost an acknowledged write in 2 of 40,000 seeds. At first the simulator installed no old disk
  until the outcome of the victim's cutovers was stored. A restarted node now waits 5 s for the
  controller, and old disks are installed at any time. The simulator only restarts such a node before
  those 5 s end, and only while one of its peers has missed a cutover or a detach.
- With three servers in two racks, a stale replica had no target. Every zone now has a spare. For the
  same reason a lost server is replaced if a rebuild has named a removed member again. Rebuilding a
  stale replica in place would lift both restrictions; it is not implemented.

## Wrong alarms

- The client merges queued writes to one block, so an acknowledged write may never reach a disk.
- Zeros do not name their write. Twice the check blamed the wrong one.
- A lease that was sent is not one that arrived, and a restarted server has none.
- The primary's role can leave a server and return while a read waits.
- A delayed registration of a dead process is answered with "rolled back". Only an answer that is
  delivered counts.
- A second rebuild may reuse the version of a first one that no server saw. A rebuilt record is
  compared with the servers' configs instead.
- The network lacked TCP's keepalive, so a half-open connection held a candidate for good.
- A cutover replaced a mirror with another node of the same server, and the removed node rightly kept a write that its restarted source lacked (seed 50148557 of 599e6f80).
  The checker compared servers, so it saw no removal and reported leaked space. It now compares nodes, audits these cutovers too, and allows the copy only on the removed node.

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

`early_acknowledgement` cannot judge a write of zeros, or a write that a pending one replaces with
zeros; the audits and reads cover those.

## Bugs that were hard to catch

Each of these passed 1,000 seeds at first.

| Injected bug | Why | Change | With its faults |
|---|---|---|---|
| `reuse_segment_early` | A slow or hung disk delays the log as much as the checkpoint, so the log never filled | Hang only the flushes, and audit the disk before they resume | 1 in 7 seeds |
| `treat_corruption_as_torn_tail` | Rot hit only old parts of the log, and the peer or the controller covered the truncation | Rot in the live log; a rollback without an old disk is a failure | 1 in 45 |
| `skip_grant_wait` | Volumes of 1 MiB end before two leaders' grants fill a second | Add up the grants in force; a leader handover that a source misses | 1 in 110 |

`skip_seal` is tested by the liveness check that it fails; `forget_seal` covers the seal's safety.
That bug first skipped one save of the record. It stopped failing when the source began to save the record again before
every proposal, so it now leaves the seal out of every saved record.

## Runs

On a shared 32-core machine, 16 workers ran 386 seeds/s at a load average of 40, and 83 seeds/s at
over 100. The profile is flat; its largest entry was 10%, for copying blocks out of the medium.

| Seeds | Failed | |
|---|---|---|
| 1 to 40,000 | 59 | 54 involved error markers |
| 1 to 60,000 | 3 | After those fixes. Two leaked candidates and one wrong alarm, which now pass |
| 60,001 to 100,000 | 0 | 1.5 M faults, 88,478 failovers, 123,501 cutovers, 424,551 disk audits |
| 1 to 600 | 0 | With AddressSanitizer and UndefinedBehaviorSanitizer |

## Late relay pieces, and a dispute with a suspect disk

Six of 240,000 mixed seeds had these three causes.

| Check | Cause | Fix |
|---|---|---|
| `budget_exceeded`, 4 seeds | A relay's two hops were charged when a piece was sent. A cut or paused client held up to 2 MiB, which then crossed the wire in a second whose allowance was used again. The excess looked like 0.5% only because a run ends at its first violation | The node subtracts from its rate the most that was unacknowledged in the last second. Pieces are acknowledged within 10 ms, and a stream's window is a quarter of a second |
| `stuck_tenant` | Both members had restarted with different uncommitted writes of one number, so both became stale, although one disk was known to be old | A suspect member without proof of a commit does not make a trusted peer stale |
| `superseded_read` | A wrong alarm. A read that was dropped in epoch 2 had the session and request numbers of a read on another connection 11 s later | The check identifies a request by its connection |

A second's relayed bytes are at most those charged in it plus those in flight at its start, which is
why the subtraction suffices. Pacing in the client was rejected: the client is not trusted, and does not
know the sender's other streams. Charging the second hop on acknowledgement lets both hops use the
whole rate while acknowledgements are late.

Pieces are no longer covered once their stream has been closed for a second, or their grant has been
taken back. That leaves about a fifth of a second of the node's former rate for each stalled stream.

## Details and rare cases

- In a fifth of the runs with small volumes and undamaged disks, a gray failure follows the recovery: some or all disks become slow, and one
  server then hangs or dies. These faults last until every guest has made progress. If such a run has a standby, one member may then return
  with an image that only the standby can show to be old, under a witness timeout.
- Frames are not duplicated, because TCP and TLS deliver each at most once. Servers see duplicates as in production, when a sender repeats a
  request after a reset or a timeout.
- etcd is not lost during a duplicated call, which relies on its idempotency key, or with a backup from before a rollback. The operator
  deletes a volume whose create had not returned. A tenant attaches again if a rebuild that lacks one member's replica, while the other has
  restarted, has ended its attachment. The simulator writes the backup's keys itself; the `backup` and `restore` commands are tested on real
  processes.
- After a `frozen_clock`, the budget leaves out that one server for the rest of a grant, as the guarantees do. `two_primaries` ignores a
  lease from before that server's clock stood still, on which the server does not rely.
- After a loss of etcd, it promotes a suspect member of a volume without any acknowledged write whose other member is the victim, which is a
  known issue. It adds servers only in the `overcommitted` and `thin_provisioned` scales and those whose largest volume exceeds a server. In
  `aged_pools`, it replaces a lost server by one of the same size, and adds no other.
- Once the zone has recovered and passed its checks, the operator discards those copies. They must then go, and the volumes are read again.
  Finally, in runs with neither clones nor full servers, both members lose a block that a standby or a cached copy has, and a read must
  return it unless that copy is evicted first.

**The scales.**

| Scale | Purpose |
|---|---|
| `tiny`, `small` | Many events for little processor time. About half of the runs have these |
| `full_servers` | Creates, resizes and copies compete for space |
| `thin` | [Credits](../docs/operating/space.md#credits), with snapshots and clones |
| `overcommitted`, `overcommitted_pools` | Re-mirrors exceed a disk's capacity, and the guests fill it |
| `thin_provisioned`, `thin_provisioned_pools` | The same with an overcommit ratio of 2 |
| `sparse`, `many_chunks`, `huge` | Mostly empty chunks, long lists of chunks and bad blocks, and offsets beyond 32 bits |
| `segments`, `full_segments` | Volumes of up to five [segments](../docs/using/segments.md) |
| `pools`, `small_pools` | Each server has two shards that share a [space pool](../docs/operating/disks.md#the-space-pool) |
| `aged_pools` | Likewise, in a zone that idle and deleted volumes fill |

`kScales` in `sim/system/simulation.cc` has their sizes and weights.

- **The simulated operator.** A simulated operator does only what the manual asks for. It accepts a [rebuild](../docs/operating/etcd-recovery.md) once all servers have reported, forces the removal of a server that is lost for good, and adds servers where space must run out. It
  also works around a [known issue](../README.md#known-issues) and a limit: it promotes a blank suspect member after a loss of etcd, and discards the targets' kept copies when no target has the space for a re-mirror.
  A [kept copy](../docs/operating/former-members.md) may remain only if the simulator's own record of restarts, rollbacks and promotions explains it.
- **The fault model.** Only one server of a run loses data, except with `scattered_rot`, which never damages the same block twice. No clock stands still in the runs with `trust_lease_clock`.

## An attach that found no volume

One of 80,000 seeds ended with `NOT_FOUND` for an attach, which looked like a lost volume. The controller had purged a restorable volume for space, and etcd was lost 6 ms later, before any server had heard of it.
The rebuild rightly listed the volume as restorable, and the tenant's undelete succeeded. The simulated operator, which repeats every purge that a loss of etcd undoes, then deleted it under the tenant.
The tenant now gives such a volume up, and `TenantTest` builds the race. A purge that has reached only one segment was already covered: its tombstone deletes the whole volume in a rebuild.
