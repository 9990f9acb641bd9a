# Extents shared between volumes, snapshots and clones

## Problem

Snapshots reserve no space, so the store must know exactly what each write would pin. Creating, deleting and
reverting must not take time that grows with the volume, and I/O with 100 snapshots should be within 10% of I/O
with none. A row has 32 bytes, all in use in format 2, whose table must open in place.

## Options

Only the last was built; the others were rejected by reasoning.

| Design | First 4 KiB write to a shared chunk | Create a snapshot | Why not |
|---|---|---|---|
| Copy the rows, count references to extents | Reads and writes 256 KiB | 4 million rows for each TiB | Both costs |
| Share single blocks | 4 KiB | Constant | An index 64 times as large, which would have to be paged |
| Rows with a birth and a death sequence number | 4 KiB | Constant | A revert branches the history, and a copy builds snapshots from newest to oldest |
| **Rows in layers, each with a bit for every image that sees it** | 4 KiB | One bit for each layer | |

The layer's id takes the field of the pair's id, so a table of format 2 is one layer for each replica. The price is
space: one changed block pins a whole extent, so uniform writes to 5% of the blocks pin 96% of the volume again.

Collecting and folding rows are log records, because a later direct write may reuse the freed extent and replay must
free the same one. A fold logs the blocks that it moves, so it needs no crash protocol of its own.

## Changes by block

A version for each block would take 2 GiB for each TiB, and a row has no room for a mask. Five groups of blocks with
one version each take 80 bytes for each row, and only in memory. After a restart, earlier changes are listed as whole
chunks, which is a correct superset. Differences between images come from the rows' masks and survive a restart.

## Cost

With 100 snapshots, no job's median was more than 4% below that with none ([figures](runs-io.md#snapshots)).
A sequential read of 1 MiB takes 5.3 requests instead of 1 before aging, and 51 instead of 32 after it. One run on a
busy machine showed that as 958 MiB/s against 1,641. Nothing copies a chunk's inherited blocks together again.

## What failed

The crash test passed its 100 seeds, and failed 4 of 700 with bad blocks after recovery. A partial trim of an
inheriting row stores zero markers, and these had the batch number 0. A checkpoint skips a block that a later *durable*
batch overwrites, so it took the trim for durable, and a crash then lost both. The default is now "no batch", 1,200
seeds pass, and CI runs 250, which include three of the four.

## Details and rare cases

- **Folding.** After a deletion, a background pass frees the rows that no image reads. Those that no image sees count as free at once, and
  a write that needs a row takes one. Where the same images read two
  rows of one chunk, it **folds** them: it logs the blocks of one row, whichever has fewer to move, into the other.
  A block that six reads fail to return is moved as a bad block.
