# A catch-up kept the peer's old recovery address

**Found by** a reader of the peer links.

**How it showed.** A write waited although both members ran, if the primary had begun to send it before it heard of the mirror's new `recovery_address`.

**Cause.** A link takes a new address only when it is acquired. A running catch-up never acquired its link again, and a link that stays down reports no change.

**Fix.** Every repeated sync acquires the link with the present config. This has no cost.

**Test.** `ChangedAddressTest.CatchUpFollowsANewRecoveryAddress`.
