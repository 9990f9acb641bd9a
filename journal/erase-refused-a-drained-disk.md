# disk erase refused a drained disk

**Found by** a tester of the operator's tools.

**How it showed.** A server was stopped right after its drain had returned, and `disk erase` advised draining it.

**Cause.** A released replica stays as a cached copy for a moment, and the command counted every replica as a possible last copy. The
integration test hid this by restarting the server until the erase succeeded.

**Fix.** The command ignores what the server itself may evict at any time, by the same `decide_disposal()`. Making the drain wait would
not have covered a standby or an abandoned copy.

**Cost.** None: neither `export` nor `promote` can read such a copy.

**Test.** `test_drained_disk_is_erased_and_formatted_with_fewer_shards`, which now erases once.
