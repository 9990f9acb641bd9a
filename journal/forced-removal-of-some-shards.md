# A forced removal took only some shards of a failed server

**Found by** a reader of the fix for [a failed disk](failed-disk-blocked-rebuild-accept.md).

**How it showed.** `server remove --force` succeeded right after a server had failed, and part of that server stayed in service.

**Cause.** A server with both up and down nodes was taken for one that runs without a disk. The nodes of a failed server are declared down at different moments.

**Fix.** The removal is limited to the down nodes only after another node of the server has answered the controller. Otherwise the call is unavailable, and its repetition removes all of them.

**Cost.** The call waits for up to one lease.

**Test.** `RebuildTest.ForcedRemovalOfAServerThatHasJustFailedTakesAllItsDisks`.
