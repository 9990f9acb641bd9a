# A clone's create purged volumes and was then aborted, although it fitted

**Found by** a tester of the control plane. On servers with four shards, 14 of 100 creates of a clone purged deleted volumes and then ended with `aborted`.

**Cause.** The shard that held a purged volume tells placement of the space at once, and its disk's pool only at its next step. Until then the snapshot's shard cannot allocate the clone, and reports it as unusable. If both members did, the controller took that as final and purged the clone, a second before the members would have retried. [Resizes](resize-overtakes-its-purges.md) had the same race, and their fix did not cover clones.

**Fix.** The rule for resizes moved to `VolumePurger::is_refusal_final()`, and clones use it too. A refusal is final only 1.5 s after every shard of the refusing disks has stored the earlier tombstones, and 3 s after the last purge before it.

**Cost.** A clone that really fails says so 1.5 s later on a disk with several shards, and up to 3 s later after a purge or a change of leader.

**Test.** `CloneFinisherTest.CloneWaitsUntilOtherShardsHaveAppliedTheirPurges`.
