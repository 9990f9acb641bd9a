# Group snapshots

## Problem

PostgreSQL with its WAL on a second volume did not start from snapshots that were taken in turn. The segments' protocol already cuts several pairs without
pausing any, but it assumed one thread, one snapshot id and one record as the commit point. A group has none of these. The controller also had two state
machines, one for a volume of one pair and one for segments, and a third would have repeated both.

## Options

Only the chosen ones were built.

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| Snapshot ids | Each volume keeps its own, and learns it from its own config | One id for all | An id is a version of its record, and a rebuild relies on that |
| How the client learns the ids | It waits until every attached volume has shown the attempt | A list of all ids in each config | 32 entries do not fit a small replica's record. If the leader failed between the commits, the client would also cut an id that was never committed, and a later snapshot with that id would get the old content |
| Several threads | One atomic store, which each request reads; idle volumes poll for their markers | Moving a group to one thread; messages between threads | Groups are not known at an attach. A message arrives later than a dependent write could |
| Commit point | The volumes' own records, and three rules for the next leader | A record for the group; one etcd transaction | Neither outlives a loss of etcd, and labels do. 32 records can exceed a transaction's size |
| Detached volumes beside attached ones | No evidence, if the attachment number is unchanged and no fence was pending | Refusing the group | A schedule's label can match such a mixture |
| A client that cannot cut | Failure after 18 attempts | Trying for ever, as segments do | An agent of 0.4.0 never can, and the pending group blocks other snapshots |
| Restores | All volumes stay unattachable until all are verified | One restore after another | An interrupted one would leave a usable volume without its peers, and could not be repeated |

A revert is one call to each volume after a common check, so it is not atomic. Making it so needs the segments' check and their attribute across volumes, and was left out.
The check first read the committed records while a part's deletion was in flight, as from a schedule's retention. The other volumes then reverted, and the revert could not be repeated.
It now waits until no volume of the group is changing, as a create does.

The merged state machine costs a single volume no further commit: it records its outcome and decides in the same one. A pending snapshot of 0.4.0 has no size in
its label, so it is cut again under a new id, which needed no compatibility code.

## Results

PostgreSQL ran pgbench and continuous checkpoints on a segmented data volume and an encrypted WAL volume, on two threads of the agent. It recovered from each of 20 group
snapshots, with equal balances, a clean `pg_amcheck` and the expected number of commits. All 20 pairs of snapshots taken in turn failed: it did not start from most, and the rest had
damaged tables or different balances. `BULKHEAD_GROUP_SNAPSHOT_COUNT=20` repeats that with `test_postgresql.py`.

These are the median and the maximum of 10 API calls, in ms. They are from one run of a `-O1` build with a load average of 50 to 70 on 32 cores, and include about 25 ms that
a plain GET took with the same client.

| Volumes | Detached | Being written |
|---|---|---|
| One snapshot | 47, 53 | 45, 70 |
| A group of 2 | 73, 102 | 73, 98 |
| A group of 32 | 142, 243 | 177, 272 |
| 32 in turn | 1,460, 3,528 | 1,769, 2,033 |

One writer's 99th percentile was 12 ms without these calls and 16 ms during them, and its maximum 26 and 39 ms.

## What the checks found

- **The simulator's check could not fail at first.** `cut_group_in_turn` passed two minutes of seeds, because a guest writes every 100 ms or so and the cuts are a few ms apart. Guests now
  write back to back during half of the calls. The bug then fails 3 of 117 seeds with network delays, and still none of 400 with mixed faults.
- **A create succeeded with an incomplete group** if a volume was soft-deleted while the call waited for another one (1 of 300 seeds of `--scale thin`). It is now aborted.
- The model first failed without any bug, because it let another host attach a volume whose commit was in flight. A record has one change at a time, and the protocol relies on that.

The simulator rarely splits the commits of one decision, so `SnapshotGroupTest` gives a new leader such records, and the model covers every order.

## Rare cases

A group can take a few seconds longer if one of its volumes has been idle since its attach or its last failover, because a client without a session does not hear of the snapshot.

A repeated `delete-group` normally succeeds. After a change of the controller's leader, it may instead report that the group does not exist.

**A controller that fails during a group's change.**

If the controller fails
after etcd has committed the change of only some volumes, the next leader applies the first rule that fits:

| It finds | It does |
|---|---|
| A volume that lists the snapshot | Lists it in the others too |
| A volume without the pending snapshot | Cancels it in the others |
| Different attempts | Starts a new one |
