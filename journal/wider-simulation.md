# Widening the simulator and the models

## Problem

A million seeds passed on a program that lost acknowledged writes on real processes in six ways. None was
a rare race. Each lay outside what the simulator tried or checked: the fault model excluded it, or the
check had an exception that described the bug.

## Method

Each exclusion became a kind of fault or a workload, with random times and targets. The reproductions were
not scripted. The table is the widened simulator on the old logic, with one addition enabled at a time in
otherwise mixed seeds from 1 on. Later changes to the simulator have renumbered the seeds.

| Fault of the old logic | What was missing | Check | Failed seeds | First seeds |
|---|---|---|---|---|
| A rebuild takes an outdated config, and the members delete their replicas | A server that misses two cutovers; a loss of etcd without a backup and with late servers | `deleted_last_copy` | 0 of 30,000 | None |
| The same, with `--faults late_servers,long_outage,drain` | | | 1 of 3,000 | 794 |
| The same, as a script of three faults | | | 7 of 1,000 | 309, 347, 395 |
| A damaged last batch makes the primary evict its good mirror | Rot spared the last batch | `lost_write` | 4 of 3,000 | 62, 334, 1374 |
| The same with an old disk | Every rollback had a witness | `deleted_last_copy` | 1 of 3,000 | 2253 |
| Two agents with one name attach | Every attach had a new host name | `two_writers` | 232 of 1,000 | 1, 5, 7 |
| A departed writer's write changes a read | Stability was checked for each attachment, not each writer, and a detach with writes in flight was always forced | `unstable_read` | 10 of 3,000 | 299, 748, 838 |
| A reported fence does not hold | The check excused members without contact to the controller | `fenced_io`, `fenced_write` | 45 of 1,000 | 6, 28, 41 |
| Two quick resizes overcommit the servers | Servers were never full | `stuck_tenant`, `unhealthy_volume` | 24 of 3,000 | 497, 592, 649 |
| A stale range read confirms a deposed leader | etcd was linearizable | `fenced_io` | 1 of 3,000 | 964 |
| A lease outlives a frozen clock, with `--faults frozen_clock,split,blocked_link` | Clocks always counted a pause | `superseded_read` | 8 of 1,000 | 84, 85, 149 |

Mixed seeds did not find the first fault, because it needs two cutovers, a loss of etcd and a particular order of
starts within 30 s. `FaultSequence` now correlates faults on one volume in 30% of the mixed seeds, with random kinds, counts
and times. With the old logic injected (`--bugs accept_unconfirmed_config,delete_on_removal --only-check lost_write`), 4 of
the first 3,000 default seeds failed, against 0 with `delete_on_removal` alone. That search takes minutes, so CI keeps the script.

## Decisions

- **Suspend checks instead of avoiding a fault.** A rollback without a witness makes stale reads
  unavoidable, so the old simulator never caused one. But deleting the good copy is avoidable. Such a run
  now keeps the weaker checks that must still hold, and then lets an operator restore the pairs.
- **Suspend them for single volumes.** At first one such rollback suspended the checks of the whole zone, and any loss of
  etcd excused every kept copy. Now a rollback affects only the volumes that the victim has served, and a loss of etcd
  only those that were rebuilt with other members.
- **Check a fence where it is reported.** `fenced_io` needs the fenced guest to reach a pair that has not heard of the detach.
  `unstored_fence` looks at the servers instead, and catches `fence_by_lease_expiry` in 2 of 7 seeds with `control_plane_cut`.
- **A sparse model.** The history of a volume keeps only the blocks that were written, and audits read
  only those. A 6 GiB volume then costs about as much as a 1 MiB one: 60 seeds took 0.7 s at both scales.
  What costs time is stored data: 3.3 s with 500 first writes, so that scale has 2% of the runs.
- **An independent reason to keep a copy.** Asking the server whether it must keep a copy would excuse a
  server that never has proof. The operator discards one only if the simulator has seen a restart or a
  rollback that can have cost the proof.
- **Small separate models.** The replication model is at its practical size, about two million states. Each new model
  has about a million states at most and takes seconds. The price is that only the simulator combines
  their faults.

## Wrong guesses

- Damaging the last batch at a random time mostly hit a commit record, so the fault was moved to just after
  an acknowledgement. That alone changed nothing: 1 of 300 seeds caught `trust_damaged_log`. The surviving
  client was exposing the loss. With the agents crashing too, and a longer absence of the peer, 23 of 300 did.
- The first rollback without a witness installed an image taken in the same instant, and lost nothing in
  1,000 seeds. A passing run says nothing until a control fails.

## Bugs found in the new logic

| Check | Cause |
|---|---|
| `unhealthy_volume` | Placement overwrote a server's description with a rebuild's placeholder, and never granted it a copy |
| `stuck_tenant`, `leaked_space` | A repair always asked a former member first. That used up the pacer, so the peer was never asked |
| `io_error` | A block was declared lost on the answer of a former member that had never held it intact, or after its last holder had been overwritten by a copy |
| `unhealthy_volume` | A promoted copy took its old peer's evidence of a lost write, and became suspect again |
| None; seen in that trace | The list of kept copies put the stale members before the copy that held the lost write |
| `leaked_space` | A member told a former member that it had every block while a repair was not durable yet. The last good copy was deleted, and a power loss undid the repair |
| `stuck_tenant` | A leader stored a server's new disk, and died before it marked the old one as replaced. No later leader did, so a rebuild waited for the old disk for ever |
| `deleted_last_copy` | An unnoticed old disk predated the volume. Its new, empty replica counted as proven, so its cutover claimed proof and released the peer that held the write |
| `unstable_read` | A member repaired the block of an uncommitted write with its peer's older content, while a catch-up was delivering the intact write to that peer. The members then differed for good. Cancelling the catch-up would not help, because the write may be in flight on another connection, so the peer's content now goes only into the catch-up |
| `leaked_space` | It hid the loss of a block. A candidate missed its own cutover and the next one, took itself for an unused copy, and let a new copy overwrite the block with an error marker. The member before it had the block too, but the mark counted a write from before the cutover as uncommitted, so it could not vouch for it |
| `io_error` | A former member without any write was deleted while the members lacked blocks. Its zeros were the only content left of a block whose first write was never acknowledged |

## The controls on default seeds

Each old mechanism was injected with no `--faults` and no `--scale`, so nothing aimed the search. The models' controls are
in `tests/model/CMakeLists.txt`.

| Fault of the old logic | Injected bugs | Check | First seed | SPIN control |
|---|---|---|---|---|
| A rebuild takes an outdated config | `accept_unconfirmed_config,delete_on_removal` | `lost_write` | 3532 | `rebuild`: `TRUST_ABSENCE`, `DELETE_ON_REMOVAL` |
| A damaged last batch evicts the good mirror | `trust_damaged_log,delete_on_removal,ignore_client_evidence` | `lost_write` | 135 | `history`: `TRUST_DAMAGED_LOG` |
| Two agents with one name | `attach_by_host_name` | `two_writers` | 3 | `attachment`: `ATTACH_BY_HOST_NAME` |
| A departed writer changes a read | `read_unsettled` | `unstable_read` | 30 | `writers`: `READ_UNSETTLED` |
| A reported fence does not hold | `fence_by_lease_expiry` | `fenced_io` | 372 | `replication`: `FENCE_BY_LEASE_EXPIRY` |
| A resize without space | `unconfirmed_resize` | `unconfirmed_resize` | 4 | `resize`: `UNCONFIRMED_RESIZE` |

With `unconfirmed_resize,require_full_size`, none of 5,000 default seeds failed `stuck_tenant`. The simulator thus finds the false
success of a resize at once, but no longer shows the stall that followed from it.

## Sweeps with snapshots and segments

Mixed seeds ran beside sweeps of four or five random kinds of faults. The sweeps found the loss in a revert seven times, and more mixed seeds twice.

| Check | Cause | Fix |
|---|---|---|
| `stuck_tenant` | A source dropped a damaged batch with a committed snapshot record. Its writer rightly proved that no acknowledged write was lost, but the former member's committed sequence made both members stale | A cutover with the writer's proof stops nobody. The former member is kept |
| `stuck_tenant`, a lost block | An uncommitted write removed the source's mark, so it released a former member that the silent peer still needed. That had supplied no block yet, and did not wait | It waits after every cutover with bad blocks |
| `leaked_space` | A snapshot record counted as a write of a writer whose number the mirror never stored, which voided the cutover's proof | Only blocks count |
| `io_error` | A revert to a damaged snapshot gave the head a bad block that no former member could match | Such a revert is refused |
| `unhealthy_volume` | Of three servers, one was stale, and one offered a block that only a pair can take | None. It is a known defect, and the simulated operator adds a server |
| `io_error` | Only etcd and the victim had stored the start of a live migration, and both lost it | None in the product. The simulator no longer loses etcd in that state, as for other calls |
| `call_failed` | A create that found no room purged a deleted volume, as documented, and its undelete failed | None in the product. That is accepted once placement has refused for lack of space |
| `long_turn` | The final audit read every snapshot at once, and one load of checksums released 12 MB of its reads | None in the product. The check ends before that audit |

Letting a former member take a copy while it still supplies blocks would remove that defect and the 5-minute wait. It needs the old
head as a local snapshot with its sequences and uncommitted ranges, answers from that snapshot in every role, and space for both.
Marking the supplied blocks instead fails when a copy clears their chunk. Neither was built.

## A million seeds

Seeds 30,000,000 to 30,999,999 ran at commit cd7484b, with the default faults. Eleven failed.
They replay only on that commit.

| Check | Seeds |
|---|---|
| `leaked_space` | 30087274, 30229075, 30352297, 30913034, 30920748 |
| `stuck_tenant` | 30310977, 30577903, 30840884 |
| `unhealthy_volume` | 30270710, 30356703 |
| `io_error` (a client ended as superseded) | 30352262 |

No check of a lost write or a wrong read failed. That does not clear the five `leaked_space` seeds: two of the three
earlier ones turned out to hide the loss of a block. Two earlier sweeps of 240,000 seeds had 5 failures at 76658c1
and 9 at 7f87e40, whose causes are fixed.

The six seeds that did not fail with `leaked_space` have four causes. A fix renumbers the seeds, so a pass on a later
commit proves nothing. Where possible, the fix was applied to cd7484b and enabled only after the faults had stopped,
so that it met the same state.

| Seeds | Cause | Fix | Evidence |
|---|---|---|---|
| 30352262 | An old disk brought back writer number 5, which no client had been offered, and ended the live writer with number 4 | d7483c3 | The trace; `IncompleteClaimOnAStaleDiskDoesNotEndTheWriter` |
| 30270710 | After a loss of etcd the controller answered without a config. An old disk then rejoined its former peer in an outdated epoch and committed a write, which made both real members stale | d7483c3 | The trace; `DoesNotRejoinItsFormerPeerWhileTheVolumeIsUnconfirmed` |
| 30577903, 30840884 | A catch-up waited for a block on which the peer had an inherited mark, and only a pair can repair such a block | 43ee474 | Both pass with the fix enabled after 100 s |
| 30310977, 30356703 | Of three servers, the only target held a kept copy. That is a documented limit, but the simulated operator waited for a repair that could not happen, instead of discarding the copy or adding a server | afdd313 | Both pass with the fix |

Seed 30270710 failed only a check of liveness, but its cause had forked the volume's history.

## A writer that did not know what another client had read

Seed 60215178 at 8db2b7d was the only `lost_write` of a million, and concerned a write that was never acknowledged. The pair
committed it, and a second client read it. Both members then lost power before the writer had its answer, and the mirror's last batch
rotted. The writer's last known sequence number verified the mirror, which was copied without that write.

| Option | Outcome |
|---|---|
| Record each reader durably before its first read | Not built: a flush on both members for each new reader |
| Only a client without unanswered writes verifies a replica with a damaged batch | Built first. By the code, the batch may also have held another client's writer number, which the new pair would then give out again. That was not reproduced |
| No client verifies such a replica | Chosen. It deletes the failover for a verifying client, and the separate rule for readers. Rot in the last batch now waits for the peer or an operator. A torn batch does not |

Two `stale_read` seeds in 120,000 were faults of the check. A read that began before an unwitnessed rollback and ended after it was held to
the content from before.

## Five seeds of the million at 8db2b7d

With its fix, each seed's trace is unchanged up to the event in which the fix acts, and the seed passes. For the two
`long_turn` seeds, the fix was enabled only in the last millisecond before the violation.

| Seeds | Check | Cause | Fix |
|---|---|---|---|
| 60677783 | `call_failed` | A deleted volume was purged for a copy of 1.25 MiB, although the target had reported 3 MiB free. Placement still held 2.4 MiB of reservations there. Growth settles a reservation, and a node does not grow when a copy overwrites its former member | Only records and reports justify a purge. A shortage that only reservations show waits for them to end |
| 60099933 | `stuck_tenant` | After a loss of etcd, a former member that had never stored a snapshot's label reported first. The controller named the snapshot `recovered-8`, and its plans would overwrite the name and secret on both members | A generated label is provisional. It never replaces the original, and the original replaces it |
| 60564486 | `leaked_space` | A candidate's disk went back to a complete copy from epoch 4, whose cutover had lost against a failover. The cutover of epoch 5 then named that server. It recorded the wrong cutover, became stale, was replaced, and was kept as `other_history` | None in the product. The simulated operator now discards such a copy; it already did if the server had been a member before the rollback |
| 60659341, 61000651 | `long_turn` | Reads of 11.2 and 9.5 MiB in total waited for one checksum page, whose event then verified all of them | They go through the queue of ready reads, of which one event completes 2 MiB |

Releasing the copy of seed 60564486 by itself would need a rule that deletes a replica whose history the members do not
continue. That is too much risk for a case that needs an old disk, and costs only space and an alert.
