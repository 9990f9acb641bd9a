# An attachment's only client could not write without a controller

**Found by** a tester of the clients, in the fix that records a succession of writers at the controller.

**How it showed.** A volume was attached again or handed back, and its servers were restarted one by one before the guest's next write. In a later outage of the controllers, that
write waited until one returned, although the pair was healthy.

**Cause.** The members know only in memory that the writer number is that of an earlier attachment. After a restart its client may be anybody, so the next
writer needs the controller's record, and the primary asked for it only at the first write. That could be days later.

**Fix.** A primary that does not know the lock id of the last writer asks for the record as soon as a holder without a number has a session. An agent opens one within 8 s, and a restart or
a move needs a controller anyway. `spec/succession.pml` already allows this step at any time before the write.

**Rejected.** Storing the attachment number and the lock id in the replica's record would not cover numbers of release 0.3.0 or a new member, and an old
disk could bring back the owner of a number that was given out again. Taking a number early would let a client that only reads supersede a writer.

**Cost.** One write to etcd for each such pair, once. If a second client of the attachment opens a session to a restarted primary before the writer does, the writer keeps
writing but is no witness any more. The wait remains if the controllers fail before the client has opened its session.

**Test.** `test_first_write_of_an_attachment_needs_no_controller_after_restarts` in `tests/integration/test_idle_sessions.py`.
