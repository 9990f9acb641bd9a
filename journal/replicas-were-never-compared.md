# Nothing noticed that two replicas differed

**Found by** two independent testers, as the lasting effect of [a stream that omitted changes](stream-omitted-changes-for-a-trim.md). Fixing the stream leaves the standbys and cached copies that release 0.5.0 built, and the
members that they have become. Such a pair was `healthy`, a read depended on which member was the primary, and a snapshot read differently from one attachment to the next.

**Cause.** A delta trusts a watermark, and the scrubber and the audit test each block only against its own checksum. Nothing compared one replica with another.

## Finding the differences

| Option | Verdict |
|---|---|
| Void every watermark of 0.5.0 | No new code, but a zone would copy all its standbys again and fail over by full copies meanwhile. It finds no pair that differs |
| Extend the scrubber or the audit | They read the data, at 10 or 64 MiB/s. A terabyte would take hours, too long before a re-mirror |
| The block digests of a snapshot's fetch | They too are computed from the data |
| Pause writes, or cut a hidden snapshot, for a common sequence number | A stall, or pinned space, and a standby can hold no snapshot |
| **Digests of the stored checksums, a page at a time, without the blocks that are written meanwhile** | Chosen. It reads a thousandth of the data. An omitted block needs no second look, because both sides store that write |

Two kinds of checksum cannot be compared with each other, so a chunk whose digest differs is decided by the asking side's data. That one rule also covers stored zeros against a hole. Two old checksums that are equal count as equal content,
although blocks that end in their own CRC32C all have the same one. The stream's bug leaves data where there should be zeros, which that cannot hide.

`spec/comparison.pml` has the rules for the omitted blocks. A member must omit its uncommitted writes and the later ones, and must wait until it has every write that the peer had. Each member compares for itself.
That doubles a small cost, and needs no message that changes the other's state in order with the writes.

## What is stored

No existing rule covers these, because a watermark says which writes a copy was sent, and not which program sent them.

| Field | Why |
|---|---|
| `CopyProgress.compared_end_index` | A copy from nothing starts with all chunks, so its failover pays nothing. Release 0.5.0 builds a new `CopyProgress` for each copy, and so drops the field by itself, also after a downgrade. A flag of the record would have outlasted that |
| `ReplicaRecord.is_compared` | It carries that state while the copy is a member, for the cached copy that it may become |
| `ReplicaRecord.compared_pair` | It names the cutover and the revert after which the pair was compared |
| `HeldSnapshot.is_compared` and its conflict | A snapshot has no marks, so its conflict is one range |

A first plan let a new pair inherit "compared" from its source and a compared copy. That is wrong: a copy of a wrong member is a faithful copy, and may later be paired with the right one. Each pair is therefore compared once,
after its cutover, which also finds the next bug of this kind.

## A block on which the members differ

| Option | Verdict |
|---|---|
| Take the zeros, or the older member's version | Right for this bug, but a guess for any other |
| Error markers on both, with the content in retained images | An image that appears beside a paired member pins rows for which the primary has no credit. A crash between the two markers would let a repair choose silently |
| A list of ranges in the record | It has room for few, and needs its own rules for writes and copies |
| **A bad-block mark with a reserved origin, over each member's own content** | Chosen. Marks are durable, a write removes them, a cutover carries them, and they keep a former member. It takes no space. The store now accepts this one mark on a hole |

An operator's choice is a replicated write, so it also reaches the standby, which may hold either version. It writes zeros as data, because a trim would get no version on the member with the hole.

## Cost

- The first re-mirror onto an uncompared copy reads the checksums of both replicas before its cutover. With 1 GiB stored, a writer waited 0.23 s after the loss of the primary, against 0.03 s once the background comparison had run. That is one run each of an unoptimized build on a loaded machine. The wait grows with the stored data.
- Each cutover, revert and clone is followed by one background comparison. A compared pair has no timer and sends nothing.
- A volume with a conflict takes no snapshot, and so no backup, until the conflict is resolved.

**Not covered.** A block reads as the primary's version until its comparison has reached it. A snapshot's conflict fails reads of the right blocks between two wrong ones too. If the right member was lost or released before the upgrade,
the wrong data is all that is left, and the two members agree.

**Tests.** `ComparisonTest`, `ConflictTest` and `SnapshotConflictTest`. `tests/integration/test_comparisons.py` lets release 0.5.0 build a wrong standby, and upgrades that zone.

## What a tester then found

An independent tester upgraded pairs that differed, and got wrong data in three ways.

**A wrong source overwrote a right standby.** Members are compared only at feature level 5, but a copy before any cutover. A rolling upgrade moved a volume from its wrong member onto its right standby, and back, and each comparison sent the old data.
The integration test had hidden that with a budget of 0. A comparison now never replaces a copy's zeros, because the stream's bug left only data where zeros belong. The new pair then has a conflict. Trusting a compared source would not do, since two wrong members agree.
The cost is that a copy with wrong zeros, which no known bug produces, gets a conflict instead of a correction. The test is `MoveFromAWrongMemberKeepsTheZerosOfTheStandby`.

Still open: a full copy of the wrong member can replace the right one before the comparison, and so can a delta that sends the block for another reason. Nothing is compared with the removed member. The upgrade's steps therefore avoid moves.
`FullCopyFromAWrongMemberHidesTheDifference` is the expected failure.

**A choice fetched wrong snapshots without end.** The other member deleted one snapshot, and fetched it as a delta from another wrong one. A base must now have no conflict, and be compared if any snapshot has one.
A conflict that is first found after the choice is recorded, and the other snapshots get their turn before the deletion. Such a fetch starts from the head, and may share less space. The tests are `MultipleSnapshotConflictTest`.
The command still returns before the fetches have ended.

**Read errors hid a difference.** An unreadable block counted as equal, although nothing had marked it for a repair. A member now finishes its pass, records nothing, and repeats it from the first such chunk, after 5 seconds at first and 11 minutes at most.
A snapshot starts again. Marking the block instead would have let a repair choose a version silently. A block that stays unreadable keeps the pair uncompared, and its snapshots too, until the scrubber, a read or a write deals with it.
A copy's comparison still skips such blocks, because a writer may be waiting for it, and the members' comparison follows its cutover. The test is `ReadErrorsOfEitherMemberHideNoDifference`.

Still open: if both members fail to read the same checksums, that looks like a block that both have lost. `ReadErrorsOfBothMembersHideADifference` is the expected failure.
