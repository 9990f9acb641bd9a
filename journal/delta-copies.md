# One kind of copy

## Problem

A copy began by comparing the versions of all chunks. For 4 TiB that blocked a server until it was declared
down. The comparison could not be used for a former member, because a cutover reuses sequence numbers, so a
mirror that returned was emptied. A copy whose source was away for 15 s was deleted.

## Design

[Copies](../docs/internals/copies.md) has the rules. The open question was where a copy keeps its dirty ranges.

| Option | Outcome |
|---|---|
| A list in the replica's record | Not built. The record holds 3 KB. Merging 1,024 scattered ranges of a large volume until they fit would make most of it dirty |
| Send only committed data | Not built. A former member has uncommitted data anyway, and a degraded pair commits nothing |
| The copy's own `list_changes` above its watermark | Chosen. The version is stored in the same log record as the data, and has no size limit. A void watermark is just 0, so nothing is emptied, which would take a long turn. The price is a second listing, on the target |

One watermark for the whole volume would lose an interrupted first pass, which is the usual interruption. So the
watermark is a staircase over the offsets, with up to eight steps.

The messages only gained fields. A released server takes the dirty list for a list of chunks whose versions all
differ, and its own list reads as dirty chunks with the watermark 0. Mixed zones need no feature level.

## Results

The machine was shared and overloaded, so times are upper bounds.

| Case | Before | After |
|---|---|---|
| A replaced mirror returns and its successor fails, 4 MiB volume, one write | All of it | One chunk |
| The source is away at 85%, 96 MiB volume, for 30 s | Starts again | Under 125 MiB in all |
| 96 MiB through a link that is down 2 s in 5 | 116 s | Over 80 s with watermarks alone, 21 s once placement retries when the link is up. With random data, 27 s |
| The mirror promotes a standby of 4 TiB of chunks | Never | 1.0 s, with turns of at most 7 ms |

## Costs

- A source lists at most 65,536 chunks ahead, about 2 MB for each copy.
- A target stores its record up to five times a second while it receives data.
- Trimmed chunks were at first sent in one message each, and 16 million took up to 90 s. They are now
  [omitted or sent in runs](turn-length.md#wrong-guesses).
- Every cutover that reuses data is followed by an audit, and the removed member is released only after it.

## Wrong guesses

- The first piece of a chunk seemed able to set the source's version. That makes a dirty chunk clean before
  the rest has arrived. Only the last piece may lower a version.
- The whole-system simulator seemed the place for the controls. In 2,500 seeds each, it missed a copy that
  ignores its dirty chunks, one that omits trims, and one that keeps its watermark without proof. A dropped write
  must survive unchanged until its server is a target again, which is rare. `RandomCopiesTest` does only that,
  and finds four such bugs within seconds. The fifth needs a lost write, and has a scripted test.
- Taking the last sequence number as the watermark seemed a good control, and is harmless in the code. A watermark above
  the histories' shared sequence or the source's last one is void. Only the model, which lacks the first rule, has it.
- A copy refused every source whose last sequence number was below its watermark. A source with proof can have lost
  a committed write that was never acknowledged, and would be refused for a day.

## Not built

A copy does not keep its own block where the source sends an error marker. With versions for whole chunks, nothing
proves that the block is current, since its chunk is sent because it has changed.

## Details and rare cases

- A copy stores up to eight such steps, at most 0.2 s after the data, so it resumes in the middle of a pass. Trims are sent with their
  versions, so a copy that becomes a member can continue older copies.
- A block that is bad on the source replaces the block of the copy only if its chunk is sent for another reason. Otherwise the copy keeps
  its block, and gets only the source's mark. A copy without a watermark receives no trimmed chunk. Any other receives up to 256 adjacent
  ones in one message.

**When a copy is sent whole.**

The watermark falls to 0, and the whole volume is sent, in these cases:

- The histories differ, or a cutover since then had no [proof](../docs/operating/former-members.md#history).
- The copy's disk was rolled back, or its log was damaged.
- The source has no record of trims that old.
- The copy is ahead of a source that has proof of every acknowledged write. A source without that proof becomes [suspect](../docs/internals/replication.md#restarts-and-old-disks) instead.

**The deletion of a cached copy.**

A server deletes a cached copy when another replica needs the space, within 30 s of the volume's deletion, when the server is drained, and after 24 hours without use or a restart. There are two exceptions:

- A copy of an unavailable volume may be all that is left of it. It does not expire. It is deleted for space only after the other copies of its disk, and only if that makes enough room.
- A copy with a [consistent prefix](../docs/internals/copies.md#the-consistent-prefix) is deleted for a drain, its age or a full file system only after the controller or a member has confirmed that its volume is available.

- **Block versions.** A store lists whole chunks for trims, and for changes from before its last restart.
