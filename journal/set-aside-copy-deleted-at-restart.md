# A restart deleted a copy that was being set aside

A tester of the storage found this. The file system of a server filled just before a re-mirror began on its kept copy, and the
server was stopped before space was freed. After its start, the copy was neither listed nor exportable, although nobody had discarded it.

Setting a copy aside takes four log records: a snapshot, a clone, the snapshot's deletion and the replica's deletion. Every prefix of them keeps the
data. On a full file system, however, the store names a deleted replica in the superblock, so that it can discard its extents at once. That write
overtook the log. The next start completed the deletion, and the clone did not exist.

The store no longer names a replica that has clones there. The rule is in the store, so it also covers a candidate that is evicted after
its data was set aside, and every other origin of a clone. A flush in the one caller would have missed those. If such a replica and all of its clones are deleted on a full file system,
their extents now return only once the deletion is durable.

`ReplacedByCloneTest` fills the file system before each step and cuts the power. Without the fix, it lost the data in the two cases in which the clone
was not durable. `InterruptedSetAsideTest` cuts a server's power at 20 moments after it has set a copy aside, and expects exactly one copy.

**Cost.** On a full file system, a deleted replica with clones frees no space before its deletion is durable.
