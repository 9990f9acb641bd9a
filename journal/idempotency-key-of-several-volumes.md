# One idempotency key for several volumes

**Found by** a tester of the control plane. A job deleted `db` and `log` with one key. After `db` was created again, a
repetition of the first call purged it. Separately, concurrent creates with one key and different names all succeeded.

**Cause.** The index from a key to its volume kept only the latest volume. A create's key was in the index only once it
had committed, and creates waited for each other only by name.

**Fix.** The index holds every volume of a key, and a lookup takes the one that has had the request's name. A create also
waits for a create under way that has its key, and then gets 409. Refusing the second use of a key was rejected: a live
volume's keys are not indexed, and programs may rely on a key being local to its volume.

**Cost.** The index is a tree instead of a hash table.

**Tests.** `ZoneTest.KeyThatDeletedTwoVolumesReachesNoLaterVolumeOfEitherName`, `ZoneTest.ConcurrentCreatesWithOneKeyCreateOneVolume`.
