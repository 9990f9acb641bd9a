# A CSI test failed when it recreated a volume in a spread group

The test deletes a volume less than a second after it has created it, and creates it again in the same spread group, on three servers.

**Cause.** The second create purges the deleted volume. Placement counts that volume in the group until `kInventoryTimeout`, 5 s,
at the latest. The controller's attempt ends after 4.9 s with `UNAVAILABLE`, and the test did not repeat the call.

**Fix.** The test repeats the call, as an orchestrator does. In 12 runs on a loaded machine, 4 got that error, and all 12 passed.
The create still waits for up to 5 s, because placement does not learn of the purge.
