# The copy of a clone never finished

**Found by** a tester of snapshots.

**How it showed.** After one server failure, writes to a clone waited for ever. Its source had a size that is no multiple of a chunk, and had
been snapshotted, resized, written beyond its old end and moved.

**Cause.** A new member builds a fetched snapshot on top of its current data, and overwrites with zeros what lies beyond the snapshot's end. Those
blocks count as written, and a clone inherits them. The copy extended its read of the last chunk to them. A read beyond the replica's size was taken
for a sign that the replica had been replaced, and was dropped without a completion.

**Fix.** The sender limits each chunk's blocks to the replica's size. That also covers the clones that already exist, which a change of the fetch
would not. The other readers of the written blocks, the fetch and its source, already limit their range. The fix costs nothing.

**Test.** `ServerSnapshotTest.CloneWithStoredZerosBeyondItsEndIsCopied`.
