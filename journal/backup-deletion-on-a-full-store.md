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

**Tests.** `test_backup_is_deleted_from_a_full_store` and `test_backup_is_deleted_from_a_full_s3_store`.
