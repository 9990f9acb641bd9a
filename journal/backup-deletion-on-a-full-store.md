# No backup could be deleted from a full store

**Found by** a tester who used the product as a tenant. `backup delete` failed with "No space left on device".

**Cause.** A deletion first writes a tombstone, and may remove no data before that.

**Fix.** If the tombstone cannot be written, the deletion removes the manifests of the backup's earlier stages, which its
last one has replaced, and tries again. Removing packs first would free more, but a create that already uses the backup
as its base could then complete without its data.

**Cost.** If another writer takes the freed blocks, the deletion fails again. The backup can then still be restored, but
`backup verify` reports the missing manifests. A backup that never got past `started` has nothing to remove.

**On S3.** A tester of the operator's procedures filled SeaweedFS 4.18, which then answers a PUT with 500. The deletion retried
its tombstone for two minutes and failed. The "empty" tombstone had a header, so it needed room for data. It now has zero
bytes, which version 0.3.0 reads too. A store that refuses those as well, with a status that asks for a retry, still fails the deletion.

**A bug in that fix.** A second tester found that every deletion then failed on Ceph RGW 16.2, because the empty PUT had no `Content-Length`. The deletion took that refusal for a full store, and
removed the earlier manifests. Every PUT now states its length, and only a lack of space or an exceeded quota removes anything before the tombstone. A third tester found that this never
applied to a directory, whose store changed the error's code first. No test had noticed, because an empty file needs no block on tmpfs. On an XFS that other files have filled, the removed manifests may still free too little.

**Tests.** `test_backup_is_deleted_from_a_full_store`, `test_backup_is_deleted_from_a_store_without_free_inodes`, and the tests of deletions from S3 in `test_backup_stores.py`.
