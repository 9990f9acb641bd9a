# A copy retains an image instead of sparing blocks

## The problem

A re-mirror may have to use a server whose replica is still kept. Version 0.4.0 let the copy overwrite that replica in place, and four mechanisms each
protected a part of it: `KeptBlocks` with marks and deferred clearing, a preserved head, set-aside clones, and `has_needed_snapshots`. Each had been added to fix a loss
that the others allowed, and 24 entries of this journal concern them.

The last loss needed bit rot on only one server. The primary's block rotted, a write to it was never acknowledged and rotted too, and the next copy went to the former mirror. The target
judged its intact block by the checksum of the unacknowledged write, and replaced it with an error marker. In a second form the block was set aside as a clone, which has no
versions, so no repair found it. In a third, the acknowledged content was zeros, which no rule counted as content.

## The rule

A copy never changes data that has not been released. The target first retains an immutable image, and its replica is then an ordinary candidate. The image is a `Replica`
with the role of a former member, so polls, evidence, repairs, disposal, status and export need no second implementation.

`spec/images.pml` has 5.2 million states, and six wrong variants fail, among them the old reuse in place.

## Options for storing the image

| Option | Result |
|---|---|
| A reserved clone, as for set-aside copies | Takes the volume's size again, and has neither versions nor marks |
| An unreserved clone | The store takes it for evictable. A trim of another volume then aborted the server on a full disk |
| A hidden snapshot, with a description elsewhere | The marks and up to 1,024 uncommitted ranges fit no metadata field. It dies with its replica, and takes one of 255 slots |
| **One log record that creates a read-only clone and copies the replica's entry** | Chosen. About 70 lines in the store. Deleted snapshots with clones already had the right accounting |

An image counts 1 MiB, like an unreserved replica, because the manifest's size relies on that.

Snapshots stay with the replica, which a copy does not change. Giving the image its own would have meant a second set to plan, delete and repair.

## Reaching an image on a member's node

A member ignores what its peer sends as a former member, and 0.4.0 would take a poll from its peer for a sync. The poll therefore has no config, which every release answers with a
refusal that describes its replica. The node reaches its own image through a link to itself. A direct call was the first plan, and would have needed a second path in the poller and the repairer.

## Wrong guesses

- **"The image is released like the former member."** A delta copy starts an audit of hours, during which the image would pin every write on the new member. The audit
  cannot find a block that the image has and its replica lacks, so an image on a member's node waits only for marks.
- **"A full target is fine once the copy is complete."** The simulator found a deadlock in 1 of 2,000 seeds with bad blocks. A mark lay on a chunk that the member shared with the image, so the
  repair needed space, and the image waited for the repair. The copy now gives the member its own row for each marked block.
- **"The repair's own space is all that it needs."** A tester filled a mirror with ordinary writes to shared chunks. The mirror left the pair, which the repair needed. While a primary has
  inherited marks and its mirror an image, it now asks for a grant for every unmarked chunk, so the write waits and the pair lasts. The general fix is for credits to cover all that a mirror pins.
- **"Snapshots are held as long as the image."** An image with later writes then kept an idle candidate's reservation until an operator came: 4 of 2,000 seeds. They are held until both members have them.
- **"Only the first source may release an image for space."** That stalled the survivor's copy onto a full target that had refused the first source. The restriction now starts with the first uncommitted write that the target stores.

These last rules need two stored flags. `has_replaced_blocks` marks an image that holds a block which nothing identifies, so that any bad block keeps it. `is_continued` says that one source's release
suffices when space is short. No existing field distinguishes either case after a restart.

## One state for a replica

Five stored flags and a role said what a replica is. They are now only the stored form of `ReplicaState`, which has 13 values and a table of transitions. Listing them showed a
state that nobody had named: an unused copy that an old disk brings back as a member. Integrity stays a separate enum, because any member can have any value of it.

## What it costs

| Target of last resort | Free space needed in 0.4.0 | Now |
|---|---|---|
| Former member; the source has uncommitted writes | Their chunks, or the whole delta after an interruption | The whole delta and 1 MiB |
| Former member; the source lacks blocks | None | The whole delta and 1 MiB |
| Later writes, another history, or a stale member that must be kept | The volume's size and its stored bytes | Its stored bytes and 1 MiB |
| Standby before a marker without a checksum | Twice its size and its stored bytes | Its size, later changes and 1 MiB |

The source code became only 70 lines shorter, and not the 300 that were estimated: the import of 0.4.0's data and the store's part add about 200.

The first two rows are worse. They apply only while the source's peer is silent and no other server has room.

A primary of 0.4.0 does not ask its peer's image by versions, so a block that only such a request finds stays unreadable until that server is upgraded.

## A full target gave up its snapshots

A tester showed this on running servers. A former member had missed a revert, the source's peer was lost, and the source had one bad block that nobody had read. The re-mirror unshared every chunk of the nearly full target, which then released
its image and deleted its snapshots, because the source listed them. That destroyed the last copy of a snapshot's block, and in a second case of a block of the volume.

The exception for a lack of space had skipped the rule that the source's peer must hold the snapshots too. A copy reads every block of the head, and asks the target before it replaces one, but reads no snapshot. The exception no longer covers snapshots.
**Cost:** such a target makes writes wait until space is freed, a server is added, or an operator discards the copy. Reading the source's snapshots before the release would end that wait, and was not built.

A stale member that is rebuilt in place had the same flaw, which a tester suspected and `StaleSnapshotHolderTest` showed: it counted its source as both members. It now retains an image whenever it has snapshots.
Only forbidding their deletion would have been as safe, but the wait would have had no kept copy to name or to discard.

## Details and rare cases

[The manual](../docs/operating/former-members.md) has the usual cases. One function, `decide_disposal`, permits every deletion.

**Kept copies.**

- A complete copy whose cutover did not commit is kept like a former member, unless a new attempt continues it. A disk that went back to such a copy gives `other_history`.
- The writer can supply a source's proof after the cutover. A proof does not count for a former member that has logged writes under a higher writer number than the source knew.
- Without a bad block's checksum, only versions show that a former member's block is the latest one. They cannot if its chunk was written since that member left, or if a promotion replaced it.
  A checksum is missing after damage to both copies of its page, in an error marker that 0.4.0 stored, and in a block from 0.2.0 or 0.3.0 that no scrub has read yet.
- A standby that is kept for an unavailable volume loses its space to another volume's write only after all other standbys. It has no consistent prefix during the delta that follows the loss of the first member.

**Images.**

- An image has its replica's history, sequence numbers, uncommitted writes, marks and snapshots.
- The target needs no image if the source has released it and the source's peer cannot need it. A silent peer may need it if the source has uncommitted writes, if the pair has had bad blocks, or if it may lack a snapshot.
  A stale member with snapshots always needs one, because the source has their only other copy.
- No image is retained for an error marker if a checksum shows that the block is outdated. One that is retained stays until both members are paired and have no bad block.
- A former member that waits only for the members' audits is no target of last resort. A re-mirror or a move returns to it with a delta.
- If only the source's peer may need the data, a wait for space also ends when that peer gets a new disk or is removed by force. That does not hold for a copy with snapshots, because the source alone may not have them intact.
- A target that holds the last copy of one of the volume's snapshots needs room for both, or else the source fetches the snapshot first.
- Any target retains an image before an error marker replaces an intact block that may be current.
- Below feature level 4, a full mirror with an image may leave its pair over a write that the image would pin.
- A primary of 0.4.0 cannot read a block that only an image on its mirror holds, if an unacknowledged write to that block was lost too. The image is kept, and the block is repaired once that server is upgraded.

**Reasons and promotions.**

- With `later_writes`, a writer that reconnects can prove that the write was never acknowledged. Both members become stale if the former member had committed the write and nobody has such proof.
- `other_history` also follows when a server was away for more than 24 cutovers.
- After a promotion, old standbys are copied again, and a pending revert applies to the promoted copy.

- **An image in the store.** A [retained image](../docs/operating/former-members.md#retained-images) is a read-only clone of a snapshot that one log record creates and deletes. That record also gives it the
  replica's sequence numbers, uncommitted writes and marks, and its versions are the snapshot's. It counts 1 MiB like an unreserved replica, but has no rows of its own and is never evicted.
