# The overlay on a disk that standbys fill

## Problem

Every volume now has a standby, so a zone that is 70% written has disks that are 97% full, and a fuller one has no free row at all. The overlay borrowed only free rows.
Without them it had no summaries either: a scattered write on a large store then costs its block, a checksum page and a table page, and the pages are stored twice.

## Options

| | For | Against |
|---|---|---|
| Standbys leave the overlay some percent | Up to three times the rate of uniform writes on a [throttled disk](measured-disk-costs.md) | A missing standby costs minutes of stall, and the overlay of a large disk is limited to about 8 GiB anyway |
| A larger spare area | The same, without a rule for standbys | Existing disks keep theirs, and the size of a disk would change for the same capacity |
| Half of the spare extents, always | Simple | Direct writes lose them even without an overlay |
| **Half of the spare extents, while the overlay needs them** | No stored state, and it applies to existing disks | The share is 3% up to 8 GiB, and 256 MiB beyond |

So standbys may take every row. The number of lent extents is not stored. Recovery lends all that the replayed direct writes leave, which is at least what the
last checkpoint had, and the first turn takes back the rest. The number falls only between checkpoints: lowering it during one could make a restart compute quotas that exceed the disk.

## What it gains

At 100%, Zipf writes take 0.43 requests instead of 0.63, and 16 KiB writes 1.02 instead of 1.50. A store of 256 GiB takes 1.07 requests for each uniform write. At 67%, the
share and less slack make the overlay 13% larger, which saves 0.25 written and 0.3 read blocks.

## What failed

- With the share, sequential writes to a full store were written 1.26 times, because their summaries took the spare extents. An empty overlay now takes none for whole chunks.
  After small writes, 1 MiB writes on a full store of 1 GiB were still 9% slower while the overlay was being merged.
- **The first merge cycle never finished in time, also in 0.4.0.** No summary is freed until all of its pages are merged, and at first all pages need the oldest one. Merging
  began at 74% of the limit of entries and reached about half of the pages. One checkpoint then merged the rest: on a store of 512 GiB on a busy machine, a flush took 14.7 s,
  a turn 150 ms, and memory tripled. Earlier measurements stopped at 3.7 million writes, just before that. The planner now also divides the pages that need the oldest summaries
  by the room that is left. In 5 million writes to 256 GiB, on a busier machine, the longest flush then took 0.2 s.
