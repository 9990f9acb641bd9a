# A deletion in a bucket over its quota

**Problem.** MinIO refuses even an empty object while a bucket is over its quota, and refreshes its usage only after a delay. A deletion removed the two superseded
manifests to make room for its tombstone, was refused again, and `backup verify` then reported the missing manifests as damage.

**Options.** Not removing them would break deletion on a store that limits the number of objects, where it works. Removing data before the tombstone is unsafe, because only the tombstone keeps a concurrent
incremental from using that data. Nothing reads those manifests of a complete backup, so the verification now accepts their absence, and still reports a damaged one.

The deletion still fails in such a bucket. It says that the backup is intact, and to raise the quota.
