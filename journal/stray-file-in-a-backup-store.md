# A stray file broke the listing of a backup store

**Found by** a tester of the operator's tools. A file `tenant-acme.tar` in a directory store made an operator's `backup list` fail.

**Cause.** Every entry with the prefix is taken for a tenant's directory, and `ENOTDIR` was an error.

**Fix.** A file lists as an empty directory, as it does in S3. This holds at every level of the store.

**Cost.** None.

**Test.** `test_stray_file_in_a_store_hides_no_backup`.
