# A loss of etcd undid a forced detach

**Found by** a tester of the documented limits.

**How it showed.** A forced detach succeeded while the mirror was down. etcd and the primary were then lost. After the documented recovery, the
fenced host's write was acknowledged.

**Cause.** The fence had one copy outside etcd, and the rebuild took the survivor's config as it was.

**Fix.** A fence completes only once two servers have it. If one member is away, any other server stores the config as a hint in its node
metadata, and reports it to a rebuild (`HintManager`). The holder may be late and unknown to the backup, so the removal of a lost member no
longer confirms its volumes before `rebuild accept`. Only the first pair of a segmented volume needs the second copy; the rebuild gives its
attachment to the other segments.

If no second server can store it, one member is enough while its peer is known to have stopped. That peer then reports as restarted, and a
rebuild that finds only a restarted member ends the attachment.

**Rejected.**

- Ending the attachment of every volume that has lost a member fails guests that were never fenced, whenever a server is lost with etcd.
- Letting every fence succeed on one server comes to the same. A survivor cannot tell "everyone else died at once" from "I was cut off, a fence
  completed, and then they died", so it could never show that it has every fence. The model's `FENCE_ON_ONE_SERVER` has that trace.

**Cost.** With a member away, a detach takes one more flush on another server. In a zone where only one member answers and its peer is merely
silent, the host is fenced but the call stays `pending`. A guest loses its attachment if etcd and one member are lost and the other has
restarted. One case stays open: the only copy of a fence is lost if that server's disk also goes back without anybody noticing.

**Tests.** `HintTest`, `test_fenced_host_stays_fenced_without_the_member_that_stored_it`, and the model `hints`.
