# Standbys that follow the write stream

## The problem

A standby was kept current by passes: the source marked each write's blocks dirty, read them back from its disk, and sent them one run at a time. Under saturating writes the passes
yielded and the standby fell behind. When the load ended, they caught up at full speed, because a database at depth 1 builds no queue to yield to. On four servers that share a disk, its
commits fell from 2,170 to 95 a second, with a p99 of 43 ms. That cost was the reason for giving standbys only to large, recently written volumes, while the loss of a domain needs one for every volume.

## The stream

The source keeps each write in memory until it is committed, and sends batches within the running copy. They are `CopyData` messages, so the copy's ownership, order, window and restart
apply unchanged, and whatever the stream cannot send simply becomes dirty.

**The first plan began a stream only when no chunk was dirty.** Under a steady writer that moment never comes, because a pass's read takes longer than the gap between two writes. The source therefore
queues writes beside the last pass. That pass reads content that is newer than the start of the queue, and three rules follow. The model `spec/stream.pml` fails without each of them.

| Rule | Without it |
|---|---|
| The last pass raises the watermark only to the start of the queue | The watermark covers writes that were never sent |
| That pass sends a freed chunk with the last sequence number as its version | A queued trim that is never committed leaves a chunk that looks clean |
| The stream waits until the writes beside the pass are committed, and omits the blocks that they replace among themselves | An old write replaces the later content that the pass has sent |

The third rule came from the simulator. The first version replayed every queued write, so a block of the standby went back in time for a moment. In one of 8,000 seeds, both members lost that block just then, and a read failed.
Batches also keep the highest version that the pass may have installed. The model needed that only before they waited for the commits.

**A wrong guess:** that a stream could simply return to passes when the pair breaks. The pass then sent the one uncommitted write, which ended the consistent prefix, and no stream could begin again without
the peer. Losing the members a few milliseconds apart thus left a standby that could not be promoted. Passes now wait while the pair is broken. A re-mirror still ends the prefix, from its first piece to its cutover.

The position is logged twice with each batch, in the same log write: an upper bound before the data, and the position after it. A crash can keep any prefix of the records, so one record could not be both.

## Its rate

A grant for each volume cannot follow a burst, and the smallest one costs 68 KiB/s of the budget for each standby.

| Option | Result |
|---|---|
| A new kind of grant for each server, planned like a rejoin's | Not built. It needs its own rule to yield to waiting writers, and each change of it plans the whole zone again |
| The streams of a shard share the sum of their grants | Chosen. The ledger, the priorities and P4 are unchanged. Placement gives a current stream no rate once the shard's others have enough to spare, so a budget with room for 30 of the smallest grants keeps 200 standbys current |

The shared bucket sends only what it already holds. A copy's pacer pays first and sends later, which is safe for one message, but many streams could then send their paid messages at once.
The price of sharing is that a target's link is limited only on average, since a stream may use a grant that was planned for another target. The region model still gives each standby its own rate.

## Passes and latency

A pass now slows down when the mean latency of its shard's tenants exceeds 1.25 times a base, which is measured while the passes are at their minimum.
The first version took every sample at the minimum as the base, and grew by a quarter every 0.1 s. In the unit test's model of a disk, the latency then averaged 2.75 times the base. With a base only from the second quiet sample on,
and slow growth near the last harmful rate, it stays below 1.25. These two changes were not measured apart. A server does not see the tenants of another one, so servers that share a disk are protected only in part.

## Measurements

[The manual](../docs/concepts/write-stall.md#what-standbys-cost) has the table. Saturating 4 KiB writes keep 0.74 of their rate. While the streams last, the standbys are current when the burst ends, and a database after it loses nothing measurable.
The target of twice the p99 is missed whenever a stream has overflowed, because the passes that follow triple it. That happened in one of three runs on the disk, and in both completed runs in memory, where the writes
need about 400 MB/s and half of the budget is 500 MB/s. Grants were rounded up to a power of two, which [starved the last standbys](batching.md#what-was-kept).

With the servers' data in memory, the burst reaches 98,000 writes a second, and the standbys fall behind. They are current again 4 to 5 s after it. Writes at depth 1 meanwhile have
0.7 of their rate and three times their p99, and a kill stalls writes for up to 1 s.

Where the servers' threads are the limit, standbys cost a third of the write rate.
`PYTHONPATH=tests python3 -m bench.data_path --builds build --directory /dev/shm` measures that with encrypted connections, and `--no-standbys` is its control.

## A standby for every volume

The limits of 384 MiB, 30 minutes and 90% of the unused space are gone. Two gaps showed once standbys were the usual case: a promotion did not count toward the members that one volume may leave behind,
and a move onto a standby reserved no space until the target had reported it.

Standbys start a few seconds into a test, so a test that assumes two replicas would fail only on a slow machine. A temporary build that started them within a second was run against the process tests to find those.

## Details and rare cases

- When at most 16 MiB are dirty, the source begins to queue new writes instead of marking their chunks dirty. The last pass can therefore
  finish under any writer. It raises the watermark no further than the last write before the queue.
- After the last pass, the source sends the queue's committed writes, without the blocks that a later write from before the pass's end replaces. The
  standby stores each write with its sequence number as the version, or with the highest version that the last pass may have installed, if
  that is higher. Once the stream has passed that version, each batch raises the watermark.
- A copy without a source gets it from the controller.
- A server asks the controller about its cached copies every 30 s.
- After a restart, its server treats it like a copy of an unavailable volume until the first answer.

- **The end of a stream, and its lag.** A stream ends when the pair or the connection breaks, and at a revert, a resize or a repair. The streams of one shard share 64 MiB of memory, and when that is full, the longest queue
  ends too. Passes then continue the copy until the next stream begins.
  A shard's streams also share their grants. One whose writes have waited for 0.1 s is **lagging**, and its source asks placement for more at once.
- **The share of streams.** **Standbys' [streams](../docs/internals/copies.md#streams)** keep what they need beside moves, up to a quarter of the budget. A stream may also use a tenth of a link beside the classes above it.

## A control that stopped failing, and the bug behind it

In the wrong variant `IGNORE_PASS_VERSION`, a batch lowers the version that a pass has installed. It stopped failing when streams began to omit superseded blocks, because they then waited until the pass's writes were committed,
and the model's survivor always had every committed write. A survivor with an old disk need not: the witness timeout releases it if it has the writes up to the standby's watermark.

With such a survivor the variant failed again, **and so did the design**. Write 1 is omitted because write 3 replaces it, and the batches of write 2 raise the watermark to 1. A source that ends at write 1 then sends nothing,
and its new mirror lacks that write. It takes a lost member, an old disk, and a stream that stops within its first batches. No simulator seed had shown it; `WatermarkPassesNoWriteThatWasOmittedForALaterOne` reproduced the wrong watermark.

| Option | Verdict |
|---|---|
| Send the superseded blocks | It brings back the rollback of a block that may be the last intact copy |
| **Raise no watermark until the stream has passed the pass's version** | Chosen (`VOUCH_FOR_OMITTED`). A survivor of that moment sends the queue again, which is at most 64 MiB |

That made the wait for the commits redundant: its variant `OMIT_BEFORE_COMMIT` no longer failed, so both are deleted. A delta no longer needs the higher version either. A repair does, because it judges a copy's block by its version,
so the model now asserts that no block is later than its version, which `IGNORE_PASS_VERSION` violates.
