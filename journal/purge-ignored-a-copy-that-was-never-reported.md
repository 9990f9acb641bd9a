# An automatic purge ignored a copy that was never reported

**Found by** reading; [the earlier fix](purge-ignored-hidden-and-absent-kept-copies.md) had left it open. A member with later writes that had been down since it left its pair had reported no kept copy. The controller purged the deleted volume for space or for its age, and the returning server then deleted those writes.

**Fix.** Only two changes can leave acknowledged writes behind: an operator's promotion, and a cutover whose source has no proof, as after a witness timeout. The source now says so in its proposal, and the pair's record lists the members that either has replaced.
While one of them is down and not removed by force, only the owner can purge the volume. Once it is up, its own report decides.

The existing list of removed members does not cover this. It includes every ordinary failover, so after a large failure no deleted volume could give its space to a re-mirror.

**Cost.** Such a volume is also kept whenever that server is down again later.

**What remains.** The list does not survive a loss of etcd, and 0.5.0 did not keep it.

**Tests.** `UnreportedCopyTest`.
