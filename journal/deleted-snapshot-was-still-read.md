# A deleted snapshot was still read

**Found by** an independent tester. A member with a retained image and an inherited bad block served a snapshot for up to 8 s after its deletion had succeeded.

**Cause.** It deferred the deletion, in case a repair needed the snapshot's blocks, and also left the snapshot among those that clients may read.

**Fix.** Only the store's deletion is deferred. It costs nothing.

**Test.** `ServerSnapshotTest.DeletedSnapshotIsNotServedWhileItIsKeptForARepair`.
