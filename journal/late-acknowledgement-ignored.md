# A detach or resize ignored late acknowledgements

**Found by** a tester of the core.

**How it showed.** A forced detach and a resize stayed pending for as long as the members' disks were saturated.

**Cause.** Each attempt waited for its own update only until the node's lease ended, at most 1 s. The next attempt sent a new update, which waited for a new flush.

**Fix.** The node's channel remembers the first update that carried the record's version, and its acknowledgement serves every later attempt on that connection. Each attempt still ends with the lease, so a hung member delays a detach no longer than before.

**Cost.** None.

**Tests.** `OperationTest.OperationsFinishAlthoughEachFlushOutlastsALease`.
