# Credits in place of reserved sizes

## Problem

A member reserved its provisioned size. In a zone that is 92% provisioned and half written, a current standby could
therefore not be promoted although its data was already on the disk: on nine real servers, 34 of 65 volumes stayed blocked
beside their standbys after the loss of a rack. Members must hold only their rows and a small credit. They must do so before
the failure, because a member whose peer is gone cannot know what that peer has logged, and so can give nothing back.

## The model

A first model covered one pair's writes, crashes and snapshots. `spec/credits.pml` adds trims, freed rows, fetches, shrinking,
cutovers and progress, and `spec/pool.pml` the shards. Tracking one member's space in either role, instead of both members',
keeps the largest configuration at 4.5 million states and 11 s. Three records with trims take 7.4 million and 18 s, and hold too.

Progress is checked as safety: faults stop at an arbitrary state, one write waits, and SPIN's `timeout` asserts that it really lacks a row.

What writing and checking the models changed in the design:

| Planned | Finding | Rule |
|---|---|---|
| Only a trim of a shared chunk needs credit | A catch-up sends a range's current content, so one later write turns a short trim into a write of all its chunks (`FREE_UNSHARED_TRIM`) | A trim that a catch-up would read is debited like a write. It proves no row (`TRIM_PROVES_ROW`) |
| The primary checks its own space, and debits the mirror | The primary may be the one that catches up, after losing its log's tail (`VOLATILE_CREDIT` in both roles) | One kind of account for both members: the credit stated after a flush, less the later debits |
| A member frees trimmed rows when its disk is low, and fetches snapshots when it likes | Both take away a row on which the peer's logged writes rely (`FREE_ROW_ALONE`, `FETCH_ALONE`) | Like a shrink, both happen only at the paired primary's request, behind its earlier writes |
| A credit shrinks once the peer can no longer use it | A seal is not enough, because the same pair may be unsealed (`RELEASE_ON_SEAL`). An acknowledgement that is under way restores the old credit (`TRUST_STATEMENT_DURING_SHRINK`) | The primary ignores statements until the shrink is answered |
| One credit serves new chunks and pinned ones | A credit for the volume's own size is always granted, so pinning with it takes what another volume's size was promised (`PIN_WITH_HEAD_CREDIT`) | The head's rows and pinned rows have separate credits |
| A shard's quota covers what it has provisioned | The other shard's promoted member then starves beside unwritten space (`QUOTA_KEEPS_SIZE`) | Quotas are physical. Provisioned space is one sum for the disk |

A write also proves its chunk's row for the rest of the pairing, so a steady workload of overwrites is not debited at all. That
needs a payload of zeros to create its row, as the store does today, so the plan to create none was dropped.

## In the servers

**The store keeps both accounts, and validates records only against the physical one.** A thin replica logs `head_limit`, its rows plus its credit, so a write
logs nothing new: it only brings the rows closer to the limit. The limit shares the manifest's word for the size, because a replica's entry has no spare bytes.
`is_reserved` was to disappear, but stays: a standby and a thin member both exceed 1 MiB, and only one of them may be evicted.

Moving the provisioned account out of the servers altogether was the plan. It stayed as a sum for each disk, because the promise that a disk whose sizes fit grants every
credit needs someone to refuse the write that would pin too much, and placement is not on that path.

**A member that is admitted beyond the capacity counts 1 MiB in that sum,** as it did as a standby. With its whole size counted, the first promotions would take the last
unreserved bytes, and every volume with a snapshot on a surviving disk would stall beside half a disk of free rows. For the same reason a promotion is provisioned only if it leaves 5%.
This is a stored flag. No existing rule covers it, because a disk at 100% looks the same whether creates or promotions have filled it.

**Pinned rows first kept the in-memory grants,** and credits left 2% of an overcommitted disk for their rejoins. [Pin credits](pin-credits.md) replaced both.

**New members start thin.** They first reserved their size and shrank after a second. In a pool that made each create wait for the other shards, and one simulated create in
250 runs lost etcd and power before either member had its replica.

**A repair raises the credit before it takes a row** of a clone. It is no write, so nobody has debited it.

### What failed

- The first simulator scale with standbys overcommitted a disk in 1 of 250 runs. Placement gave no standby to a volume without room for its size, in two places. With both lifted, and with
  thin targets for waiting writers, 139 of 250 runs overcommit a disk and 11 fill one.
- The simulator does not find a debit by the primary's rows, or a statement that refunds later writes, in a few hundred seeds: credits are mostly far larger than the writes in flight. Unit tests are their controls.
- The tests of making room kept passing without making any, because their empty volumes now fit. They write their volumes first. That showed, in 8 of 20 runs, that a
  target which the volume filled exactly refused it for the sake of the 2% that credits leave. A replica whose size fits is now always admitted.

### Cost

Two real nodes on the simulated network and disks, with 4,096 writes of 4 KiB, each to another chunk of a 2 GiB volume. Each cell is level 3, then level 4. Messages are those between the
members, without payloads, and the rest is the mirror's.

| Writes | Messages | Their bytes | Log batches | Disk blocks | Requests for credit | Simulated ms |
|---|---|---|---|---|---|---|
| New chunks, depth 1 | 16,435; 16,482 | 310,324; 335,867 | 4,101; 4,115 | 12,246; 12,263 | 0; 24 | 4,858; 4,855 |
| Overwrites, depth 1 | 16,426; 16,430 | 310,806; 335,438 | 4,098; 4,098 | 10,288; 10,288 | 0; 0 | 4,865; 4,862 |
| New chunks, depth 32 | 5,811; 5,841 | 158,670; 166,334 | 327; 341 | 4,423; 4,437 | 0; 12 | 251; 255 |
| Overwrites, depth 32 | 5,780; 5,786 | 158,794; 165,762 | 338; 336 | 8,294; 8,298 | 0; 0 | 257; 254 |

No write waited for a request. An acknowledgement is 6 bytes longer. Processor time was not measured.

On nine real servers that are 90% provisioned and half written, the loss of a third now blocks none of the 65 volumes (`test_credits.py`).

## Details and rare cases

[The manual](../docs/operating/space.md) has the usual cases.

**Debits.** The primary debits the mirror for each chunk that a write touches, unless it knows that the mirror has a row there. The members' rows can differ, for example after a trim and a re-mirror.
It debits itself for the rows that it lacks. Each acknowledgement states the credit that is left, which refunds what a write did not need.
When a write waits for credit, the mirror also says which chunks of that GiB have a row. Until it has, the primary asks only for the rows that it lacks itself.
The primary remembers a row until the pairing ends or the volume is reverted.

**Size.** A credit doubles while requests are less than 100 ms apart. Only a paired primary shrinks it, behind its earlier writes, so it outlives pairings and restarts.
A credit that no write needs yet takes no standby's space. The target of a move reserves its size until it has paired.

**Trims.** A catch-up sends a trim as zeros, and not as its range's current content. A trimmed chunk keeps its row, which records the trim for later copies.
When a disk is low, the primary forgets the member's rows and asks it to free the trimmed ones, one GiB of the volume at a time. That includes the empty rows that snapshots see.
A row stays only while it hides the data of an older snapshot or of a clone's origin. A standby or a cached copy that lacks such a trim is then copied again in full.

**Overcommitted targets.** A server without a copy exceeds its limit only if none has room for the size, and needs room for a credit too. New volumes elsewhere leave the space that such a disk's members need.
Moves off the disk start with the volumes whose former member has returned, because they need only a delta. The member that leaves holds its space until the audits of that delta end.

**Pin credits.** The mirror is not debited for chunks that it does not share, and for none if it has no snapshot or image. The primary forgets those chunks at a snapshot, at a revert, and when the mirror begins to fetch a snapshot.
Pin credit that no write needs yet is at most 1% of a shard. A re-mirror that would leave less than 5% of a disk's provisioned space does not count against pin credits.
A pin credit lasts until the member pairs again. It counts in both accounts, or only in the physical one on an overcommitted disk.

**Idle credits.** An idle credit is 1/64 of the volume's size, from 1 to 16 MiB, and a grown one shrinks within 2 s. A trim needs none, except where a clone still reads its origin's data.
Cached copies and unreserved standbys may occupy the space of a credit, and are evicted only when a write needs it. A request for credit may also wait for the disk's other shards.
