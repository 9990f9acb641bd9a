# Trims waited for credit on a full disk

**Found by** a tester who read the code.

**How it showed.** On a full thin disk, a trim of 512 KiB that were never written waited without end. `fstrim` issues its extents in order, so the runbook's remedy freed nothing.

**Cause.** A trim of up to 1 MiB was [debited like a write](credits.md#the-model), because a catch-up sent its range's current content. In a clone, every trim was debited for all chunks without a row, holes included.

## Options

Only the last was built.

| Option | Result |
|---|---|
| A payload of zeros creates no row | A write would no longer prove its row, and the logs of 0.4.0 would replay differently |
| The receiver of a catch-up logs a trim, and installs the chunks with data | A crash between the two leaves zeros in place of a write |
| The primary cuts a trim down to its chunks with data | A member can hold written zeros where its peer has a hole, so the mirror's need stays unknown |
| **A catch-up sends every trim as zeros,** as it did the long ones | Chosen. It removes the distinction by length from the credits |

This needs a stored flag for each uncommitted write. No existing rule covers it: the range's content does not tell a trim from a write once a later write overlaps it. The flag is the
highest bit of the block count, which was always free, so the manifest does not grow.

A trim now needs credit only where a clone reads data from its origin. The mirror's answer to a query lists those chunks too, because the members' origins can differ. A write or a trim proves that the
next trim of its chunks is free. Freeing a row does not undo that, since a row that hides data is never freed.

**Unchanged.** A trim of a chunk that a snapshot shares needs a pin credit. That includes a shared empty row, until a low disk has [freed it](snapshots-kept-trimmed-rows.md) or for as long as it hides an older snapshot's data.

**Model.** `credits` holds with 1.7 million states, and with three records with 7.7 million. `CATCH_UP_READS_TRIM`, which replaces `FREE_UNSHARED_TRIM`, and `KEEP_TRIMMABLE_ACROSS_SNAPSHOT` fail.

**Tests.** `TrimOfAnyLengthNeedsNoCredit`, `CatchUpSendsATrimAsZerosAlsoAfterARestart`, `TrimNeedsCreditOnlyForTheDataOfTheOrigin` and `UncommittedTrimKeepsItsFlagInACheckpoint`.
