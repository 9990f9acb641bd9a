# A stream omitted changes in favor of a later trim

**Found by** the simulator, in 1 of 200,000 seeds, and then by two independent testers on real processes.

**How it showed.** A standby that reported `current` kept data that had been zeroed, and became a member. The members then differed while `healthy`, and a read returned the old data.

**Cause.** After its last pass, a stream removes from its queue the blocks that a later entry replaces. It let a trim replace earlier entries too. But a trim that finds no data gets no version, on a member or on a
standby. The removed change thus left no trace, in three ways.

| Queue | Then | Result |
|---|---|---|
| Two trims of a chunk | A member crashes when the watermark has passed the first | The survivor lists nothing after the watermark, and the standby keeps the data |
| Two trims of over 1 MiB | The queue overflows, with no fault at all | The next pass lists from the second trim, finds nothing, and the standby keeps the data |
| A write and its trim | The standby becomes the source for an old disk that has only the write | The standby has no version for the block, so its delta omits it |

**Why the model missed it.** `spec/stream.pml` listed every trim, also one that changed nothing, and it ended at the standby's cutover. It now gives such a trim no version, has writes of zeros and trims of one block, keeps a version for each
of the standby's blocks, and checks the standby's next delta from every watermark. `VOUCH_FOR_REPEATED_TRIM`, `OMIT_REPEATED_TRIM` and `OMIT_TRIMMED_WRITE` fail, one for each row, and the first two with the other rows' faults turned off.
`IGNORE_PASS_VERSION` still fails.

| Option | Verdict |
|---|---|
| Hold the watermark back until the stream has passed the pass's version | [Needed for another reason](standby-streams.md#a-control-that-stopped-failing-and-the-bug-behind-it), but it covers only the first row |
| Give the standby a version for each skipped trim | It covers only the third row, and a long trim would take a row for each chunk |
| Record the skipped trim as omitted | Likewise, and it turns the deltas of older copies into full copies |
| **Only a write with a payload replaces a queued entry** | Chosen. The removal protects intact data that the pass has sent, and a trim has none |

The standby now also applies the rule for the watermark itself, because a source of release 0.5.0 does not.

**Cost.** A stream sends the writes that were trimmed again during its last pass, which the queue's 64 MiB bound.

**Tests.** The three of `LastPassTest`, one for each row. The first fails only without both rules, which are the injected bugs `omit_repeated_trim` and `watermark_passes_omitted`.

**The simulator.** Random faults rarely fall between the two batches that matter, so `LastPassRace` arranges that in some runs of the default mix. It evicts a standby, hangs its successor's disk during the last pass, and trims
one range twice, or writes and trims it. At the first batch it overflows the queue or kills a member. `omit_repeated_trim` with `watermark_passes_omitted`, `omit_repeated_long_trim` and `omit_trimmed_write` are the controls of the three rows.
The third is found by a check of the standby's listing, without an old disk.
That check first failed a standby that had been copied again from nothing after the trim. Such a copy keeps its trace in its record until the cutover, and the check looked only at the store.

## Leads

**A catch-up sends a write of zeros as a trim,** so the receiver may get no version for it. Two readers disagreed on whether that is the same bug. `spec/catch_up.pml` shows that it is not. The case occurs (`WITNESS=1`), but such a
write is uncommitted for as long as the sender has its data. A copy with that data therefore has a lower watermark, and lists the block itself. The model fails without either of those two rules.

**A promoted standby once differed in 68 blocks.** Its last write had no trim, so this bug does not explain it. A lagging stream splits a write at any block, which [still fits](single-write-lagged-unreported.md). Reading found no other cause.
