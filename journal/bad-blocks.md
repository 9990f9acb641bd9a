# Any number of bad blocks

## Problem

A cutover listed its error markers in the replica's record, which holds 256 chunks, and the controller
retained one former member. With 300 damaged chunks, 44 blocks read as errors although a running
server held them, and the volume was `healthy`. Standbys were never scrubbed, a cutover accepted them
by their versions, and the scrubber began again with each process. A repair also erased its chunk's
version, and a standby then waited forever for that version to be committed.

## Design

The question that a repair must answer is whether another replica's block is the *current* content. The
store now keeps a mark on each bad block with its origin: the pair in which it was found, and a
sequence number after which it had no committed write. The mutation that changes the block removes the
mark in the same log record, so a mark is a proof that needs no bookkeeping. Marks are also the queue of
repairs. Every former member is kept until neither member has a mark from an earlier pair.

| Option | Why not |
|---|---|
| A larger list | It moves the limit, and its update is a second record that a crash can lose |
| The error markers alone | A marker has no room for an origin. After a second cutover, the first former member would supply a block that was written in between |
| The chunk's version alone | One write to another block of the chunk would make the bad one unrecoverable |
| Reading a standby before its cutover | Writers would wait for a read of the whole volume, which is what a standby is there to avoid |

So the read follows the cutover. Both members audit their blocks if the copy reused any data, and former
members are kept until then. A fresh copy has just read every block, and needs no audit.

## Wrong guesses

- The old rule let a former member answer if it had sealed the epoch that formed the pair. That was safe
  only because the config named it. The loser of a race has sealed the same epoch, and its uncommitted
  writes reuse the pair's sequence numbers. The rule now uses the histories' shared sequence.
- Removing the mark when a former member also has the block bad would let a later cutover release a
  peer that has it. The block is marked again, as of the present pair.
- A former member of the mark's own pair has every acknowledged write, so its block seemed always
  acceptable. An existing test showed otherwise: the source's block went bad after the copy, and the source
  took an unacknowledged write from the former member while the new member kept the older content. Such a
  block is now taken only if both members have had it marked since the cutover. That was still not enough: in
  one of 8,000 seeds the members chose different former members. The primary now sequences the block as a write.
- Any former member of the mark's pair seemed able to declare the block lost. The simulator found a source
  that had missed its own cutover and was then removed too: it reported the block that it had marked itself, and
  the member that held the block was released. Only the member that the pair's cutover removed may say so.
- A member that is repaired and loses the block again marks it with a later origin, and the pair's removed member,
  which still had the first marker, then declared it lost. That member now passes on its earlier origin instead.
- A repair asked the former members before the peer. With a pacer that admits ten requests a second, they were
  always due again, and the peer was never asked (4 of 5,000 seeds). The holders now take turns.
- One member's release seemed enough to overwrite a former member with a new copy. In 6 of 6,000 seeds the
  other member still lacked the block, and the source then lost it again. A former member now refuses while the
  other member reports missing blocks, and, once it has supplied any, for 5 minutes of that member's silence.
  The wait is bounded because it may be the only possible target. A copy that keeps whatever its source lacks
  would need no wait.
- Two marks and a write still did not prove that nobody had read the older content. A standby that held the block
  intact served it and was lost, and the source copied its mark to a third node. A transient error, or an earlier
  former member, let one member answer while the other kept its mark. Each ended with the unacknowledged write
  replacing what a read had returned. Refusing every such block is simpler, but fails reads after damage to one
  server. Asking each removed member fails when one is lost. So each cutover records whether it copied all marks, and
  content that may compete with the removed member's is stored only by a write. That write needs no recorded
  writer, because a member that lacks it still has the mark.
- A complete copy whose cutover had not committed passed for the removed member, and declared the block lost.
- A write removes a mark, even if it is never committed. In about 1 of 800 seeds with many bad blocks, the primary's
  repair write went bad before the mirror had it. The catch-up waited for the mirror's block, which only a pair
  could repair, and after 10 minutes sent an error marker that erased the last record of the origin. The peer's
  mark is now a substitute like its content: the catch-up names the block as unchanged, the peer keeps its mark,
  and the sender adopts the origin once the peer has the write. The receiver cannot infer this from the marker,
  because only a sender that has durably discarded its own content may let the older one return. A peer that has
  repaired the block meanwhile drops the write, and the next attempt fetches its content.

## Limit

Versions are kept for chunks. If an audit finds the same block bad on both members, and another block
of its chunk has been written since the cutover, nothing proves that the former member's block is
current. It is not used, and the former member is kept. [The lost block's checksum](neighbor-of-a-bad-block.md) has since closed most of this.

## Every cutover copies every mark

The flag "copied all marks" described a whole cutover, so one block that went bad after it was sent, or that a
standby held intact, made every other mark of the volume useless after the next cutover. Reads then failed
although a former member offered the block: 1 of 4,800 seeds with many bad blocks, and two of the five
`leaked_space` seeds of the million.

| Option | Result |
|---|---|
| Name each cutover's candidate, and ask all of them | Fails when one is lost |
| A flag in each mark that was not copied | Exact, but still refuses the block when that candidate is lost |
| Send an error marker for every mark | Destroys the standby's intact block |
| Send every mark, and let the block keep its content | Chosen |

A marked block of an earlier pair was already unreadable until the pair writes it, whatever its content. So the
sealed source now sends all of its marks, and a mark always proves that nobody has read the block. The price is that a
candidate with the intact block cannot return it while it is alone. A mark makes a copy's block dirty, so an attempt
after a failed cutover sent an error marker for it; a marker therefore spares a block that already has its mark.

The catch-up had a similar exception: only a mark from an earlier pair could stand in for the peer's content. During an
audit, a peer's own mark made it wait 10 minutes for a former member that could never match. Any mark now does.

## The wait for a silent member stays

A former member that has supplied blocks still refuses a copy for 5 minutes while a member is silent. Letting the copy
"keep whatever the source lacks" does not replace the wait, for two reasons. The repair has removed the source's mark, so
if the source loses the block again and its chunk was written meanwhile, nothing proves that the kept block is current.
And if the source is lost during the copy, the silent member returns to an incomplete candidate, which supplies nothing.
Removing the wait safely needs a mark that outlives the repair until both members have the block, and candidates that
supply blocks. Until then, the stall is the price of not losing a block to the faults of one server.

The limit of 5 minutes was later removed. After it, the former member was overwritten, and the loss of the source during that copy
lost the block although the silent member returned. Elapsed time is no evidence that a member will not return. The former member now
waits for that member, for another target, or for `discard-copy`. The price is a stall until an operator acts, in a zone without another
target. The simulated operator adds servers in that state, as it did for blocks that only a pair can take.

## The five `leaked_space` seeds of the million

They were replayed at cd7484b. Seeds 30229075, 30913034 and 30920748 end with an idle, incomplete candidate, and pass
with the fix for starved moves (6d466d2) applied. In 30087274 and 30352297, a former member is kept because both members
still lack blocks: the refusal that copying every mark has removed. With
`--faults scattered_rot,disturbed_relay,kill,drain,many_bad_blocks,isolation`, 0 of 6,000 seeds fail at 54ef779.

## Details and rare cases

- The peer sends no block that holds a write that the member lacks, so the chunk keeps its version. A read waits, also while the peer is
  away, and fails only if no replica has the block. A repeated request keeps its id, so a peer with a slow disk can answer it.
- A block with an uncommitted write is repaired only from a peer that has that write. A rejoin sends the peer its own content of the block
  instead, and leaves an error marker. The peer may also receive the intact write, which was sent earlier; either way the member then takes
  the block from it, so both end with one content. If the peer has a mark instead of content, it keeps that mark and its checksum, and the
  member adopts it. Both record the write's sequence number, so a member whose disk goes back to the original content becomes stale.
- A holder whose own block is bad names that block's checksum, and the member then searches for it too. That finds the acknowledged content
  of a block whose lost content was an unacknowledged write.
- A source asks a candidate that already holds data for each bad block, before it overwrites that block and before it seals.
- The members then also stop keeping former members and images for that block, if each has ruled out the block's checksum. A release before
  0.4.0 records no removed members, and a rebuild of etcd loses them. The controller therefore also counts each absent server that has not
  been upgraded, has not reported since a rebuild, or has reported a kept copy.
- A mark names the pair in which the block was found bad and the last committed write that can have changed it. After a restart, that is the
  last write to the block's whole chunk. Every write to the block removes the mark, so a copy does not send a marked block that its
  candidate has held since then. A former member's block is therefore the right one if neither side has written it since their histories
  parted. A revert counts as committed at once, because a cutover completes it. A former member that lacks it has the block only in a
  snapshot, so it keeps its deleted snapshots until the members lack no block. One with a revert that the pair lacks supplies a block only
  by its checksum.
- The member that the pair's cutover removed may differ by a write that was never acknowledged. Its block is then taken only with proof that
  no read can have returned the other content:
- A marked block from an earlier pair is not read, even if the disk returns it again. One member repairs it alone only from an unmarked
  peer, or with the removed member's exact block. The primary sequences any other content as a write, which is read only once both members
  have it.
- Both members still have the mark. Every cutover copies every mark, so no member in between can have returned the block. Only a cutover
  that 0.2.0 has made breaks this proof. Reads of the block then fail until it is overwritten, and the former member is kept.
- A cutover with error markers names the removed member in the config as `retained_node_id`, which keeps its replica. The primary clears the
  field once the former member has shown that it keeps its replica by itself.

- **Bad blocks at a cutover.** A source waits up to 3 s for its repairs before it seals. It copies each remaining bad block as an **error marker**, and passes on all its marks. The new
  pair fetches those blocks from [former members](../docs/operating/former-members.md), which are kept until then. Without a checksum, a former member's block is right
  if neither side has written it since their histories parted. That also holds after a promotion, for the members that earlier cutovers removed.
- **The wait of a read.** A read that waits for an absent former member fails once it has waited 10 minutes and the
  controller knows of no such server that may return, for example after `bulkhead server remove --force`. After a rebuild of etcd it also waits for `bulkhead rebuild accept`.
