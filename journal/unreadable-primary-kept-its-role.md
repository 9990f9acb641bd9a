# A primary that could not read its disk kept its role

**Found by** an independent tester, with a disk that fails every read and completes writes.

**How it showed.** None of eight reads of 1 MiB completed in 90 s, beside an intact mirror. The primary made 10,331 repairs of their 2,048 blocks.

**Causes.** A disk was judged only by its waits, so one that fails at once was healthy. And a read began again after its repairs. A repaired block is readable only until its checkpoint,
so the first blocks were lost again before the last were repaired.

**Fixes.** A disk that fails reads at 16 different offsets within 30 s counts as slow for the next 30 s, so its primaries swap with their mirrors. Counting it as hung would make the peers replace its mirrors at once,
which is too much for a burst of errors. A read also keeps the blocks that were repaired for it, and uses one if the disk loses the block again and its checksum matches. That is the test that the disk's own answer must pass, so
it needs no rule about concurrent writes. The read thus completes even if the mirror is no healthier.

**Cost.** A burst of read errors causes one planned swap of the disk's primaries. A waiting read holds up to its own size in memory. The server's state says `slow`, and only its log names the read errors.

**Tests.** `UnreadablePrimaryTest.Resigns` and `UnreadablePrimaryTest.CompletesALargeRead`.
