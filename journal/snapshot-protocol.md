# Snapshots as immutable cuts

## Problem

A snapshot must survive catch-ups, copies, reverts and a loss of etcd. Sequence numbers cannot name its content, because
a cutover reuses them, and watermarks had already been the most dangerous mechanism for the current data alone.

## Decisions

These options were compared by reasoning. Only the chosen ones were built.

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| The name of a snapshot's content | A random id drawn at the cut | Snapshot id and sequence | A primary that loses a cutover may have cut the same id with other content. With a random id, any holder is a valid source, even a stale one |
| The barrier | Wait for earlier writes, then cut | Cut, then hold later writes | Both cost one commit. A cut of committed writes is equal on both members even if a catch-up substitutes a bad block |
| Copying | The new member pulls after the cutover, and compares digests | A watermark for each snapshot in the copy | The copy path stays unchanged, and a restart needs no saved progress. The price is one read of the first snapshot on both nodes |
| Deleting | The controller names deleted ids | Absence from the plan | A restored etcd would delete every later snapshot |

With a full 4 MiB volume and five snapshots that differ in one block each, a new member receives five blocks, and pins
as much as its peer (`NewMemberTakesWritesFirstAndThenOnlyTheDifferences`).

## Wrong guesses

- The holder's differences between a snapshot and its current data seemed enough for the first fetch. But a block that
  was written after the snapshot, and trimmed after the receiver took its base, differs only on the receiver.
- A fetch first compared only the snapshot's own size. After a resize, the base has data beyond it, which a revert would
  have restored on one member only.
- A detached replica counted as verified, since nothing could write to it. A revert can, so it withdraws that proof.
- A standby that had received chunks of an uncommitted revert kept its watermark for the other member. A watermark
  below the copy's own oldest listable sequence is now void.
- The rejoin share looked like a budget for fetches, but it is 0.5% of a link, and catch-ups would queue behind them.

## A former member as the target of a copy

A former member first refused a copy until the source held its snapshots, and then gave them up. Both halves were wrong.

- With three servers, a writer waited for the source's fetch, at the 5% of the budget that fetches get beside writers.
- One member's word was enough to delete the second copy. In a simulator seed that member's copy had rotted unnoticed, and three
  snapshots lost blocks that the former member had had intact. The seed failed only because `snapshot create` waited for ever for two
  undamaged copies. It now waits for two whole ones.

| Option | Result |
|---|---|
| Raise the share of fetches while a writer waits for one | Rejected by reasoning: the wait still grows with the snapshots |
| Keep the snapshots under the copy, in a candidate that cannot be evicted | Chosen. In the process test, the writer resumes while a snapshot of 32 MiB is still unfetched at 512 KiB/s |
| Demand room for the worst case before such a copy | Rejected: a delta usually replaces few chunks, and no full server could take a large volume |

The first version of the chosen option retried for ever on a server without space: 25 full copies in 5 s, because a failed copy loses
its watermark and starts again. A copy without a watermark replaces every shared chunk, so that case now does demand the room. It also
ends the sharing between the snapshots and the current data on that server.

## Space

Only the primary refused snapshots for lack of space at first. A process test then took a snapshot on a pair whose mirror was making
another volume's writes wait. Each member now decides for itself, and the controller deletes the other's cut.

A floor of 6% for pinning, equal to the reserve that creates leave, would keep snapshots out of the space for re-mirrors. It was rejected
by reasoning: a zone with 8% spare that loses 3% of its servers would stop every volume that has a snapshot. The floor is 2%.

The quota charges what snapshots hold, not what they pin. Pinned bytes grow with writes, so a tenant at its quota would have to wait or
fail in the middle of a write. Held bytes are their upper bound, and change only when a snapshot is created or deleted.

Counting what a write would pin walked all rows of its chunk, up to one for each snapshot, three times for each write. That was 2.7% of the
servers' profile with 100 snapshots. It now stops at the top row. Uniform writes through NBD had 0.74 of the rate without snapshots before,
and 1.05 and 0.98 afterwards, but the machine's load varied by more than that, so the gain is not established.

## A revert to a damaged snapshot

A revert required only that both members held the snapshot. If both lacked a block that a former member's snapshot still had, the revert made
it a bad block of the current data, which no repair looks for in a snapshot. With rot and drains as the main faults, 7 of 1,000 seeds ended with a
read error. A member now refuses while its copy is damaged, and none of those seeds fails. The price is that a snapshot with a block that is
lost everywhere can only be read.

The simulator had skipped a snapshot that no server held. `lost_snapshot` now demands every block. Its first version read once, before a
restarted holder had opened its store, and reported two losses that were none.

## Details and rare cases

- Each attempt on a volume with segments begins with a check, which changes no data and sets no space aside. It adds up the volume's
  segments on all shards of a disk.
- A segmented snapshot that the first segment's config still has as pending is deleted, because its create cannot have succeeded. The
  rebuild also ends the pending snapshot operation of an unsegmented volume, but lists a cut that a node reports.
- A release before 0.4.0 stored no summary, so unchanged configs are sent again to a node that registers with a level below 3. Without any
  summary, the backup's snapshots and all reported ones are listed, and a reused name stays with the later snapshot.
- Only a member serves a client, and only once a plan has listed the snapshot since the server's start. Its reply has `has_no_lease` unless
  it has a lease and a plan has listed the snapshot since its last registration. A `ConfigChanged` with the epoch and the members precedes
  such a reply, and the client follows the later epoch. The client uses the reply only if the other member answers the same request. A
  member without a lease refuses while its epoch is sealed.
- A former member is kept until both members hold each of its snapshots, except for blocks that are bad on it too. Meanwhile it still
  accepts a copy, after it has retained an image, so a writer does not wait for the fetch where it is the only possible target. Such a
  candidate is not evicted while the image lasts. If it lacks the space for that, it accepts the copy only once the source holds the
  snapshots.
- The repair of a volume's block heals every snapshot that shares it. After each attempt at one, the member reads that block in all
  snapshots, and takes content with the same checksum from any image on its server. A snapshot that is still damaged is degraded at once.
- Below feature level 4, the mirror instead sets space aside in memory, for as many rows as the primary pins. A mirror that then cannot
  store a write leaves the pair, and is replaced like a lost one. So does a full mirror for a write that was under way when it began a fetch
  that is already complete.
- A move needs a target with space for the snapshots; a re-mirror does not. The target reports that space to placement as provisioned from
  the start of the copy until it has fetched them or restarts.

- **Refused reverts.** A member's refusal ends the revert only if no data has changed, the caller still waits for its first reply, and
  no purge would make room. Otherwise the controller keeps repeating it, with a pause that doubles from 250 ms to 15 s, plus 1 s for each segment.
  A mirror that cannot follow after all becomes stale. A revert voids the [watermarks](../docs/internals/copies.md#watermarks) of all copies, so a standby is copied again.
- **Snapshots after a rebuild.** Snapshots that were not deleted are listed again as the nodes report them, and until then calls on the volume's snapshots fail as unavailable. A snapshot
  is named `recovered-ID` until a node that stores its name has reported.
- **Waiting writes, and fetches without space.** Beyond the first 4 MiB or 256 waiting writes, the primary **suspends** a write. It drops the payload, and the client sends the write again when the primary asks.
  A move needs a target with space for the snapshots, but a re-mirror does not. A fetch may use the last 2% of a disk, which pin credits leave free. If a fetch runs out of space, or a write needs that space, the node deletes the partial
  snapshot and reports low space. It fetches again once it has more, or after 30 minutes. Placement moves such a member to any server that would keep 2% free.
  The controller charges the larger of the two members' snapshot bytes to the quota. These figures are up to a second old, and a new leader starts without them.
- **The rate of fetches.** Fetches get up to half of the copies' budget, or 5% while a writer waits for a copy. Pausing recovery pauses them too.
