# `disk show` listed a set-aside copy under a random id

**Found by** a tester of the core. `disk erase` refused a disk that held only a set-aside copy, and `disk show` then named a volume that did not exist. An operator could take the copy for a leftover and force the erasure.

**Cause.** The command printed the store's ids. A set-aside copy has a random one, and a snapshot that was fetched for future clones has the id of its cut.

**Fix.** The command takes a set-aside copy's volume from its record, and leaves out the fetched snapshots, which are caches.

**Cost.** None.

**Test.** `test_copy_of_another_history_is_set_aside_for_a_re_mirror`.
