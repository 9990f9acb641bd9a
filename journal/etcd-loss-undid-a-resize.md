# A loss of etcd undid a resize that had succeeded

**Found by** the simulator, while its check `lost_resize` was being reviewed. After the loss of etcd and of one member, a resized volume had its old size for 1.3 s.

**Cause.** A resize was reported once the members had stored its operation and etcd had its outcome. The members got that outcome a moment later. A rebuild
from the earlier configs found the resize pending. The 1.3 s were luck: with a member lost, it stays pending until the re-mirror ends, and can be cancelled or rolled back.

**Fix.** A call that states a size succeeds only once two servers have stored the resulting record, as an attach does. That includes a repeated call and the
cancellation of a pending resize, which a rebuild would otherwise complete. `lost_resize` no longer accepts a pending operation in place of the size.

**A failed attempt.** The wait first counted only an acknowledgement within one lease, so a resize never succeeded on members whose flushes take longer. An existing test showed that.
A member's earlier acknowledgement of the same version now counts, for creates and attaches too, and the commit of the size starts that wait.

**Cost.** A resize waits for one more flush on its members. A cancellation is recorded at once, but is reported as `pending` unless two servers can store it, and below feature level 3 unless both members can.

**Tests.** `HintTest.ResizeOutlivesEtcdAndAMember`, and the simulator's `lost_resize`.
