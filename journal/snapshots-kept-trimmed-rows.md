# Snapshots kept trimmed rows for good

**Found by** a tester who read the code.

**How it showed.** A volume was trimmed, and then got rolling snapshots. Its thin disks of 64 MiB were full with 23 MiB of data and 0 B of snapshots, and another volume's writes waited without end.

**Cause.** A low disk freed only the empty rows that the head alone read. Each new snapshot shared them before the previous one was deleted.

**Fix.** An empty row that is the oldest for its viewers reads like no row, so it is freed whoever sees it. That includes a row that only snapshots see, after the head has written the chunk again,
and a clone's row over an empty row of its origin. Each image that loses its last row of the chunk raises its `oldest_listable_sequence`. Incremental backups and fetches are not affected, because
they compare rows and not versions, and a row that hides an older snapshot's data stays.

A pass now begins if a replica has more rows than rows with data. The earlier test looked only at the head, and began a pass for every clone.

**What the fix first got wrong.** The primary sees its own rows, so it took no pin credit for a write to a chunk whose shared row it had just freed. A crash before the flush
brings that row back, and the catch-up then lacks the space. The mirror is safe, because it answers a query only after a flush. Such a write now waits for the step's flush.
I found this by reading. The model has one kind of credit at a time, and so cannot show it.

**Not covered.** The empty rows of an origin whose volume is deleted stay until its last clone goes, because no pair asks for them.

**Tests.** `TrimmedRowsThatSnapshotsSeeAreFreed`, `TrimmedRowsThatOnlyASnapshotSeesAreFreed`, `TrimmedRowsThatSnapshotsSeeAreFreedUnlessTheyHideData` and
`WriteToAFreedSharedRowWaitsUntilThePrimaryHasFlushedThat`. The store's seeded workload with snapshots, clones and crashes now frees rows too.
