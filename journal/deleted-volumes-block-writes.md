# Deleted volumes blocked writes, re-mirrors and drains

**Found by** testers of snapshots and of field use; a tester of the operator's tools found the drain.

**How it showed.** A write over snapshot data, or a re-mirror, waited while deleted volumes held its space. A drain never ended if only deleted volumes were left to move.

**Cause.** Only creates and live volumes' copies caused purges. The selector took each shard for a disk, and a deleted volume for its size alone.

**Fix.** The selector counts whole disks and releasable bytes. A node reports what its smallest waiting write lacks, and the controller purges that, or 1% of the shard if that is
more, because a purge takes up to 2 s to follow the last. A deleted volume that cannot leave a draining server is itself purged.

**Rejected.** Purging a deleted volume whose re-mirror has no space. A reboot in a full zone would then purge volumes that the server brings back a minute later.

**Cost.** A waiting write, a re-mirror or a drain can end a deleted volume's retention early, and a write can purge up to 1% of a shard more than it needs.

**Tests.** `test_purges.py`: the tests of a waiting write, a re-mirror and a drain.
