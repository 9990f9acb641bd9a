# Damaged metadata went unnoticed until a restart

**Found by** a tester's lead, and reproduced on the real programs.

**How it showed.** With both copies of a page of the chunk table zeroed under a running server, scrubs passed and the volume stayed healthy, although that disk would no longer open. The glossary said that a scrub reads a whole disk.

**Cause.** Only a start read the superblock, the manifest and the chunk table. Every checkpoint replaces the superblock and the manifest's root, but a table page or a block of a directory is written only when
it changes. For cold data, both copies had the server's whole uptime to decay, and a power loss would have revealed that on all servers at once.

**Fix.** Each scrub pass also reads both copies of all three. The store has their content in memory, so it logs the damage and has the next checkpoint write them again. A table page is merged for that even
if it is in the overlay. Reads begin between checkpoints, and a result is dropped for what a checkpoint has replaced since, so the scrub delays no checkpoint.

| Option | Why not |
|---|---|
| Rewriting all metadata in each pass | It is shorter, but writes 256 MiB for each stored TiB, empties the overlay, and tells nobody that the disk decays |
| Copying the intact slot over the other | It cannot help when both are damaged |

Summaries and the log are not read: checkpoints retire them. Nor is the label, which `disk relabel` restores without a loss of data.

**Cost.** Reads of 256 KiB for each stored GiB and pass, at 1.25 MiB/s for each shard besides `scrub_rate`, and of the manifest's root.

**Tests.** The five `Scrub` tests in `metadata_damage_test.cc`, and `test_scrub_replaces_both_copies_of_a_table_page_before_a_restart_needs_them`.
