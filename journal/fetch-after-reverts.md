# A fetch multiplied snapshots that share data through reverts

**Found by** a tester of the core.

**How it showed.** A volume was reverted in turn to two snapshots, with a new snapshot after each revert. After a move, 64 MiB of snapshot data took
the new member's whole 512 MiB. Three snapshots stayed degraded, and writes waited for space.

**Cause.** A fetch starts from the held snapshot with the nearest id, and stores what differs. Reverts make the snapshots a tree, in which the nearest
id may share nothing.

**Fix.** The receiver offers all of its whole snapshots and its current data, and the holder chooses the one that shares most rows with the cut. It
counts them from the layers' bits, so the time does not depend on the volume's size. With an earlier release on either side, the nearest id is used as before.

**Cost.** Up to 2 KB more in a fetch's first request. A snapshot still has one base, so one at a fork of the tree stores again what it shares only
with another branch.

**Test.** `ServerSnapshotTest.FetchKeepsWhatSnapshotsShareThroughReverts`.
