# Deleted volumes blocked a snapshot, a revert and a snapshot's second copy

**Found by** a tester of the fixes for space. A snapshot stayed degraded while deleted volumes held most of its new member. A revert and a new snapshot were refused with advice to delete volumes, which did not help. A revert of segments on two shards of one disk passed its check, was refused by one segment, and stayed pending with its volume detached.

**Cause.** Only a waiting write reported what it lacked.

**Option not taken.** Letting each refusal report a lack, as a write does, is a few lines. But the purge would come after the caller has had its error, and one member could purge although the other cannot make room.

**Fix.** Each of the three purges only if that is enough, and the request waits for it.

- Before it records a snapshot, the controller compares each member's disk with the limit of 3%. It purges up to 4%, and waits until the disks have stored the tombstones.
- A primary that lacks space for a revert still asks its mirror, and both report what they lack. If purges cover all members, the controller keeps the revert and repeats it. This also holds for a revert that is recorded already, so a check that sets nothing aside can only delay it while a purge would help.
- A node names the members whose fetch is blocked. The controller purges for the difference between what the snapshots pin on a holder and on that member.

**Cost.** The controller's figures are up to 0.5 s old, so a snapshot just after a burst of writes can be refused once without a purge. A fetch that needs more than the holder's figure purges one more volume every 2 s.

**Tests.** `test_snapshot_purges.py`.
