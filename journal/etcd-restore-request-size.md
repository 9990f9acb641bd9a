# `etcd restore` could not load a valid backup

**Found by** a review of the code. With records of 12 KiB on average, every restore failed with etcd's "request is too
large". A restore with `--without-backup` was then refused, because etcd was not empty.

**Cause.** A transaction had 128 records whatever their size. An unfinished restore could be continued only with the same backup.

**Fix.** A transaction also ends at a quarter of etcd's request limit, and a larger record is alone in one. A restore takes
over any unfinished one: it rewrites the marker, which fails the other's transactions, deletes what that has written, and
rewrites the marker again, so that a delayed deletion cannot follow a write. The controller's own batches were already bounded by bytes.

**Cost.** A repeated restore deletes before it writes.

**Tests.** `test_restore_loads_records_that_exceed_one_request`, `test_restore_replaces_an_unfinished_one_of_another_backup`.
