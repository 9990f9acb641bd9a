# Snapshots of segmented volumes

## Problem

The cuts of up to 1,024 pairs must form one crash-consistent image. No write may wait for another segment, and no failure may leave
I/O suspended.

## Options

Only the chosen ones were built.

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| Consistency | The client puts the snapshot's id into its writes | Pausing all segments | A degraded segment would hold up all, and a crash would leave them paused |
| Who decides | The controller, from the client id that each cut records | A report from the client | No new call from the client, and a restart or a migration shows as two ids |
| Without a client | The servers cut twice, and the second cut counts if nothing was written between | Waiting for the agent | An attached volume may be idle, or its host dead |
| A revert that only some segments can do | An attribute that refuses attaches until a revert succeeds | Undoing the others | That needs a further snapshot, and lack of space is the likely cause |

## What the simulator found

It now loses etcd during creates and reverts too. Its check is that a snapshot with a write has every write that was acknowledged before
that one began. `accept_any_cuts` fails it in 3 of 304 seeds. `cut_only_at_markers` passed 1,000 mixed seeds, because a marker is normally
ahead of later writes anyway; with resets and agent cuts it fails 2 of 836. That is too rare for a control, as a later change moved the first failure to seed 3,695, so a unit test of the client now catches it.

- **3 of 1,000 seeds kept a former member for ever.** It held the cut of a failed attempt, and after a loss of etcd nobody could say
  that the attempt had failed. A tombstone for the id would be wrong, since the labeled copies may only be late. Deleting just that
  unlabeled copy is safe: a create succeeds only when all members have the label.
- **1 of 3,000 seeds never completed a create.** etcd was lost when only segment 0 had the label, and another segment then lost a member,
  so no two members could agree on its cut. The cut's id is now part of the history that a cutover passes on, so one member is enough.
- If both members of a segment were replaced in that same moment, the snapshot was [listed without that segment](rebuild-listed-a-partial-snapshot.md).
  No seed has shown it.

## Connections of a reader

Each segment of a snapshot opened its own TLS connection, and one pass over 1,024 segments left the agent with 958 descriptors. Sharing one
connection for each node would need a shared window and timeout. A pool of idle connections leaves the failover logic as it is. With 1,024
segments, the pass went from 2,500 to 333 ms, and an incremental backup from 3,020 to 1,037 ms (one run each).

## Details and rare cases

- **Two cuts that differ.** If a pair was written between the servers' two cuts, the client gets another attempt, with twice the time.
