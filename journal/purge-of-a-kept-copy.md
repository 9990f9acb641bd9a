# A purge deleted a kept copy with only a line in a server's log

**Found by** a tester of the documented limits, with an old disk.

**How it showed.** A former member held writes that the members lacked. The volume was cloned and deleted, and its purge took that copy along.
`BulkheadCopyKept` then resolved, as if an operator had dealt with it.

**Cause.** A tombstone deletes every replica, and the controller chose volumes for a purge without regard to their kept copies.

**Fix.** The two kinds of purge differ in who has decided.

- An automatic purge is nobody's decision about that copy. The controller skips a deleted volume while a server reports such a copy, for expiry
  and for space alike. The alert is firing by then, and a discard ends the wait.
- An explicit purge is the owner's order to destroy the volume's data. A tenant cannot discard a copy, so a refusal would leave it no way to
  do that. The purge goes ahead. Each such copy gets an event, an error in the log and a count in a metric, which keeps the alert firing for an hour.

**Cost.** Such a volume outlives its 24 hours, and its space is not available to others, until an operator acts. A new controller does not know of a copy on a server
that has been down throughout its term, and a server that returns after the purge has no member left to compare its copy with.

**Tests.** `test_purge_of_a_kept_copy_is_reported` and `test_volume_with_a_kept_copy_is_not_purged_for_space`.
