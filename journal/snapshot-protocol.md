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

## What the simulator does not check

It has no clones. It reverts only to a snapshot of the present content, which exercises the protocol and the copies, but
would not notice a revert that did nothing. Unit tests cover both.
