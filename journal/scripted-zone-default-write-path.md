# The servers' unit tests did not run the default write path

**Found by** a review of the checks.

**How it showed.** `ScriptedZone` always injected `log_write_under_lease`, so its tests logged writes without the mirror's confirmation,
which the default settings never do. One test of an unverified mirror had also been deleted when its behavior changed, instead of being inverted.

**Cause.** Many tests need a write that only the primary has. Blocking the link first gives one only if a write needs no confirmation.

**Fix.** The zone injects nothing. `strand_write` lets the confirmation through, and blocks the link when the primary has logged the write.
No bug of the product appeared. Some tests would have passed without stranding any write, and use the helper too.
`LatePieceTest` keeps the injection and says so, because it measures a relay that never idles.

**Cost.** None in the product.

**Tests.** All of `server_test`. `UnverifiedReplicaTest.ClientDoesNotVerifyAMirrorAfterTheFailoverEither` is the inverted test.
