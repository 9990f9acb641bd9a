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
