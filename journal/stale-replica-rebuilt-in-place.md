# A stale replica was not rebuilt in place

**Found by** the simulator, whose operator then brought in another server.

**How it showed.** One of a zone's two servers returned with an old disk. Its volumes' writes waited until a third server was added.

**Cause.** A copy had to end with a new member, and a node refused a copy of a volume whose config named it.

**Fix.** If there is no other target, placement names the source's own peer. The peer applies the rule for former members to itself, as if a
cutover had removed it, and [sets its data aside](former-member-blocks-remirror.md) if that rule would keep it.

The first design made the peer a candidate. The controller would then have taken it for a usable member, and any new config would have ended the copy. It
stays a stale member instead, so fences, resizes and failovers treat it as before.

The members cannot tell this cutover's config from one that only lifts the seal, since both name the same servers. They need not. The source takes
no write in between, so both add the cutover to their history in any later epoch, and a peer without a complete copy stays stale. Adding no
entry would have been simpler, but a cutover without proof has to void the watermarks of other copies.

**Cost.** The stale data is gone once the copy begins, so it cannot be promoted if the source is lost too. It needs feature level 3.

**Tests.** `LastResortTargetTest.StaleMember*` and `*RebuiltMember*`, `test_stale_replica_is_rebuilt_without_a_spare_server`, and the model `history`
with `HAS_LAST_RESORT`.

## A seal that was never stored

Seed 20015791 of the bad-block sweep at e7930280 left a volume without a usable member. The source sealed for its stale peer, and a failover ended the epoch 1 ms later. The source took that for the end of its cutover,
showed the new history to the peer in its next copy, and crashed before the seal was flushed. After the restart it had an older history than its peer, which is how an old disk looks, and so declared itself stale.

Waiting with the next copy until the new config is stored would also have worked, but the history leaves in sync messages too. A copy cannot complete before its seal is flushed, so the source now adopts
only a flushed seal. `LastResortTargetTest.SourceThatLosesItsUnflushedSealInACrashStaysIntact` fails with the injected bug `adopt_unstored_seal`.
