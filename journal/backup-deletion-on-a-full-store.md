# No backup could be deleted from a full store

**Found by** a tester who used the product as a tenant. `backup delete` failed with "No space left on device".

**Cause.** A deletion first writes a tombstone, and may remove no data before that.

**Fix.** If the tombstone cannot be written, the deletion removes the manifests of the backup's earlier stages, which its
last one has replaced, and tries again. Removing packs first would free more, but a create that already uses the backup
as its base could then complete without its data.

**Cost.** If another writer takes the freed blocks, the deletion fails again. The backup can then still be restored, but
`backup verify` reports the missing manifests. A backup that never got past `started` has nothing to remove.

**Test.** `test_backup_is_deleted_from_a_full_store`.
