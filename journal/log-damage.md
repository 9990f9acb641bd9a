# Telling a damaged log batch from a torn one

## Problem

Recovery dropped any invalid last batch as a torn write. One flipped bit in an acknowledged batch,
after both members had crashed, therefore rolled the primary back silently, and it then replaced the
mirror that had the write. The opposite rule, that every invalid batch is damage, is safe, but after
a power loss it would keep a server from serving alone although it has lost nothing.

## What is provable

A checksum says only that a sector is not the new content. The disk's contract is that a power loss
leaves each sector old or new, so a tear is proved by one sector that is still *old*, and by nothing
else. The batch was then never complete, whatever else is wrong with it.

## Options

These were compared by reasoning. Only the last was built.

| Option | Why not |
|---|---|
| A commit marker after each batch | It doubles the latency, or it follows the acknowledgement and leaves the same window |
| Zeroing the log ahead of the writer | It doubles the log's writes, and tenant data has sectors of zeros too |
| A stamp and checksum in every sector | It copies all logged data, and a 1 MiB write no longer fits the smallest log area of a released disk |
| Recognizing a single flipped bit by its CRC syndrome | Two flipped bits, or a sector of garbage, would pass for a tear |
| The old checksum of each 4 KiB block | It costs no CRC, but a tear within a block would pass for damage |
| **The old checksum of each sector** | 32 bytes and one more CRC pass for each logged block |

## Details that the first design got wrong

- A sector whose new content differs from the old in one bit, such as a counter in a block of zeros,
  becomes the old sector by one flip. The writer leaves out such sectors. CRCs are linear, so it finds
  them with a set of 4,096 differences.
- A damaged header looks like the end of the log. Each batch therefore also records the sector in
  which the next one will begin. The price is that rot in that one stale sector counts as damage.
- Erasing a torn header with a block of zeros could itself tear and destroy the proof. Both the
  erasure and the record of damage now change exactly one sector.
- A batch whose only unwritten sector is padding is valid, and may be acknowledged after recovery. A
  later flip would then have been taken for a tear. Padding has no entries, and the table is sized so
  that the records end with a sector.
- The table could have been hidden from the released program in a record that it ignores, but the
  records of damage and of bad blocks could not. That program would take them for a torn batch, so the
  format's version rose and it refuses the disk instead.

A write that the disk acknowledges and drops, and a sector of zeros where the log was never written,
are identical to a tear. The controller's disk marks and the peers' checks cover those.

## Cost

Three alternating runs of `storage-bench --stores 1 --jobs write-qd1` on tmpfs gave 198, 158 and 164 kIOPS
before and 134, 199 and 154 after. The machine was heavily loaded, so this shows only that the cost is
not large. It has not been measured on an idle one.

## Checks

`crash_test.cc` fails if any crash is reported as damage, or if a flipped log bit loses a flushed
mutation silently. `log_damage_test.cc` goes through the bytes and sectors of one batch.

## A later audit

- A last batch's data block that read as zeros passed for a tear whenever it lay over an earlier batch's
  records, because their padding is zeros. That dropped an acknowledged write silently. A block of zeros now
  counts as old only if all of it was zeros. A single zeroed sector over padding is still identical to a tear.
- One damaged data block in the middle of the log cost the shard. The next batch's header proves that the
  batch was complete, so the block now becomes a bad block.
- One damaged table page or manifest cost the shard too. Opening without a table page is not safe, because nothing
  else says which chunks it described, and they would read as zeros. Only `volume export` does that. Instead, a
  checkpoint copies both to the slots that it has just made unused. That takes no space and no format change,
  and costs one more block for each merged table page and a second write of the manifest.

## Details and rare cases

**The sector table and the trailer.**

An invalid last batch is either **torn**, and so was never acknowledged, or **damaged**. A power loss
leaves each 512-byte sector with its old or its new content, so every batch begins with a **sector
table**: the checksum of each sector that it overwrites, and of the sector in which the next batch will
begin. A sector whose new content differs from the old by at most one bit has no entry. The last sector before a batch's
data blocks is a **trailer**, which names the replicas that the batch changes, and repeats the offset and the old checksum of the next batch's first sector.
A batch that changes more than 40 replicas has none. Without the header, recovery looks for the trailer only in the first block.

| After the last valid batch | Conclusion |
|---|---|
| The sector that this batch's table describes | The log ends here |
| The next header, and a sector that still has its old content | Torn. The header is erased |
| The next header and its records, with at most one flipped bit in each | Damaged. The replicas that the records change may have lost writes |
| Anything else that has the next batch's trailer | Damaged. The replicas that the trailer names may have lost writes |
| Anything else | Damaged. All replicas may have lost writes |

Damage may have destroyed a later batch too. All replicas are therefore affected unless the sector in which that one would begin
has its old content and the log has no later trailer. They also are if the damaged batch changes more than 40.

One atomic sector write replaces a damaged batch's header with a record of the loss, which the store
reports until the server has marked those replicas as
[unverified](../docs/internals/replication.md#restarts-and-old-disks). A disk that acknowledges a write and then drops it
leaves old content too, and no format can tell that from a tear. A block that reads as zeros counts as old
only if all of its sectors were zeros before.

- **Damage to both copies.** The superblock, the manifest and the table pages are in memory, so damage to both of their copies has an effect only if the server stops before a scrub and a checkpoint have replaced them.
