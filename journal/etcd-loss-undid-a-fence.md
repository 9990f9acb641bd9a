# A loss of etcd undid a forced detach

**Found by** a tester of the documented limits.

**How it showed.** A forced detach succeeded while the mirror was down. etcd and the primary were then lost. After the documented recovery, the
fenced host's write was acknowledged.

**Cause.** The fence had one copy outside etcd, and the rebuild took the survivor's config as it was.

**Fix.** A fence completes only once two servers have it. If one member is away, any other server stores the config as a hint in its node
metadata, and reports it to a rebuild (`HintManager`). The holder may be late and unknown to the backup, so the removal of a lost member no
longer confirms its volumes before `rebuild accept`. Only the first pair of a segmented volume needs the second copy; the rebuild gives its
attachment to the other segments.

If no second server can store it, the host is fenced but the call stays `pending`. One member is enough only once its peer has a new disk or
was removed, because a rebuild that finds only one member, and finds it restarted, ends the attachment.

**A wrong first fix.** It also accepted one member while the peer was known to have stopped. If that member's disk then went back, the rebuild saw
two restarted members with the same old config, and the fenced host had the volume again. The model had no old disk and missed it; it now has
the trace as `FENCE_WITH_STOPPED_PEER`. That first fix also required nothing below feature level 3, where servers store no hints. There a change now waits for both
members.

**Rejected.**

- Ending the attachment of every volume that has lost a member fails guests that were never fenced, whenever a server is lost with etcd.
- Letting every fence succeed on one server comes to the same. A survivor cannot tell "everyone else died at once" from "I was cut off, a fence
  completed, and then they died", so it could never show that it has every fence. The model's `FENCE_ON_ONE_SERVER` has that trace.
- Ending every attachment whose two members have restarted would let the lone detach succeed. But those disks look exactly as after a power loss
  that also destroys etcd, so every guest of such a zone would get errors. A zone in which a single server runs can neither attach nor write anyway.

**Cost.** With a member away, a detach takes one more flush on another server. While only one server answers, and during an upgrade while a member is
away, the host is fenced but the call stays `pending`. A guest loses its attachment if etcd and one member are lost and the other has restarted.

**Tests.** `HintTest`, `test_fenced_host_stays_fenced_without_the_member_that_stored_it`,
`test_fence_outlives_etcd_and_an_old_disk_of_the_only_member_that_stored_it`, and the model `hints`.
