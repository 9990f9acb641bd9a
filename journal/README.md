# Journal

The journal records why Bulkhead is built as it is: each problem, the options that were tried, their numbers, and the wrong guesses.
An entry describes the code of its time. The [manual](../README.md#documentation) describes the present.

The [key decisions](#key-decisions) come first, and the [measurements](#measurements) and [fixes](#fixes) follow. To begin, read the entries on the
[replication protocol](replication-protocol.md), the [principles of recovery](recovery-principles.md) and the [write stall](write-stall.md).

## Key decisions

### Replication

- [Replication protocol](replication-protocol.md)
- [Reads without clocks](reads-without-clocks.md)
- [The confirmation's cost on a processor-bound server](confirmation-latency.md)
- [Proofs that overlap with their requests](overlapped-proofs.md)
- [Relaying through the client](relay.md)
- [Judging a volume by its client's progress](progress-not-links.md)
- [Writes that nobody waits for](departed-writers.md)
- [The witness timeout](witness-timeout.md)
- [A writer without a sequence number](writer-without-a-sequence-number.md)
- [The identity of a disk](disk-identity.md)

### Recovery and standbys

- [Six principles for the recovery policy](recovery-principles.md)
- [Recovery policy](recovery-policy.md)
- [Write stall](write-stall.md)
- [Volume layouts side by side](layouts-compared.md)
- [Failure domains](failure-domains.md)
- [Planned moves, standbys and spare space](planned-moves-and-standbys.md)
- [Standbys that follow the write stream](standby-streams.md)
- [Promoting a standby](standby-promotion.md)
- [A standby for each of a million volumes](standbys-at-scale.md)
- [One kind of copy](delta-copies.md)
- [The rate of a copy](copy-rate.md)
- [Grants that are not used](unused-grants.md)
- [Rejoin within the configured budget](rejoin-within-the-budget.md)
- [Recovery without the placement service](recovery-without-placement.md)
- [Slow is better than stalled](slow-is-better-than-stalled.md)
- [Rebalancing that ends](rebalancing.md)

### Storage and bad blocks

- [Storage layout](storage-layout.md)
- [The overlay of sorted runs](overlay.md)
- [The overlay on a disk that standbys fill](overlay-on-a-full-disk.md)
- [Large reads of a full overlay](reading-the-overlay.md)
- [In place or in a run, by the disk's measured cost](measured-disk-costs.md)
- [Extents shared between volumes, snapshots and clones](shared-extents.md)
- [Telling a damaged log batch from a torn one](log-damage.md)
- [Any number of bad blocks](bad-blocks.md)
- [A bad block keeps its checksum, and any image may supply it](bad-blocks-keep-their-checksums.md)
- [Deleting a former member only on the members' evidence](former-members.md)
- [A copy retains an image instead of sparing blocks](retained-images.md)

### Space

- [The space pool](space-pool.md)
- [Credits in place of reserved sizes](credits.md)
- [A logged credit for pinned rows](pin-credits.md)
- [Thin provisioning, and disks that are full of standbys](thin-provisioning.md)
- [Returning freed space](returning-space.md)
- [When a deleted volume may be purged](undelete.md)

### The I/O path

- [Event loop and transport](event-loop.md)
- [Bounding a turn of the event loop](turn-length.md)
- [Speed of the healthy I/O path](io-performance.md)
- [One I/O scheduler for each shard](io-scheduler.md)
- [Batches, threads and the cost of a request](batching.md)
- [Speed of encrypted connections](encrypted-throughput.md)
- [Logs and DNS on the I/O path](blocking-dependencies.md)

### Clients and front ends

- [Client library and agent](client-and-agent.md)
- [One export for every front end](front-end-interface.md)
- [vhost-user-blk](vhost-user-blk.md)
- [ublk](ublk.md)
- [The CSI driver](csi-driver.md)
- [Agent upgrades and live migration](agent-upgrade-and-live-migration.md)

### Snapshots and backups

- [Snapshots as immutable cuts](snapshot-protocol.md)
- [Snapshots of segmented volumes](segment-snapshots.md)
- [Group snapshots](group-snapshots.md)
- [Spreading the clones of one image](clone-spreading.md)
- [Backups](backups.md)
- [Schedules](schedules.md)

### The control plane

- [Leadership and commits on etcd](controller-leadership.md)
- [One controller for 6,000 servers and 1.4 million volumes](controller-scale.md)
- [The rate of cutovers in a domain's loss](cutover-rate.md)
- [Reports of changes, and the control plane in a domain's loss](reports-of-changes.md)
- [Reporting a call only once it has taken effect](volume-operations.md)
- [Rebuilding records without every server](etcd-rebuild.md)
- [Bounding tombstones](tombstone-quota.md)
- [Bulkheads in the API](api-bulkheads.md)
- [The cost of listings and commands](listing-cost.md)

### Security

- [Transport security](transport-security.md)
- [Encryption at rest](encryption.md)
- [Identity of attachments and agents](attachment-identity.md)
- [Revoking tokens without regional state](token-revocation.md)

### Operating and upgrading

- [Following the documentation as a new operator](operability.md)
- [Local clusters](local-cluster.md)
- [The deployment steps in a guest](deployment-in-a-guest.md)
- [Settings in the inventory](settings-in-the-inventory.md)
- [Metrics](metrics.md)
- [The history of events](event-history.md)
- [Raising the feature level](feature-level.md)
- [Only the previous release runs beside this one](only-the-previous-release-runs-beside.md)

### Verification

- [Modelling the protocol](protocol-model.md)
- [The whole-zone simulator](simulator.md)
- [Widening the simulator and the models](wider-simulation.md)
- [The independent check](independent-check.md)
- [What grew in the soak](soak.md)
- [Test reliability](test-reliability.md)
- [What the code assumes about etcd, NBD and Linux](external-assumptions.md)
- [The time of a rebuild](build-time.md)

## Measurements

- [Where the time goes when a zone loses servers](where-the-time-goes.md)
- [The storm at 2,000 and 6,000 servers](storm-at-real-size.md)
- [What separate machines showed](separate-machines.md)
- [What broke on the way to 1,000 servers](thousand-servers.md)
- [Recorded runs: overview](runs-overview.md)
- [Recorded runs: the write stall](runs-stall.md)
- [Recorded runs: separate machines](runs-machines.md)
- [Recorded runs: scale](runs-scale.md)
- [Recorded runs: healthy I/O](runs-io.md)
- [Recorded runs: version 0.5.0 against 0.4.0, 0.1.0 and Ceph](runs-0.5.0.md)
- [The missed speed targets: profiles and last attempts](missed-speed-targets.md)
- [Recorded runs: versions 0.1.0 to 0.3.0 and Ceph compared](runs-versions.md)
- [Recorded runs: snapshots and clones](runs-snapshots.md)
- [Recorded runs: backups](runs-backups.md)
- [Recorded runs: segments](runs-segments.md)
- [Recorded runs: verification](runs-verification.md)
- [The stand-in before the relay](stand-in-before-the-relay.md)
- [Figures from separate machines, before the relay](machine-figures-before-the-relay.md)
- [The figures of version 0.2.0](figures-of-version-0.2.0.md)
- [Baseline: v0.1.0](baseline.md)

## Fixes

A few of these bugs are still open. The README lists the [known issues](../README.md#known-issues).

### Bad blocks, old disks and kept copies

- [A copy destroyed the last intact copy of a block that had been lost twice](twice-lost-block.md)
- [A copy onto a kept former member hid a trim from later copies](deferred-clearing-hid-a-trim.md)
- [A copy overwrote its intact block with an error marker](marker-over-an-intact-block.md)
- [A copy whose cutover had failed repaired a block with an unacknowledged write](unused-copy-supplied-an-uncommitted-write.md)
- [A deleted data file looked healthy](deleted-data-file.md)
- [A failed flush of one shard destroyed another shard's writes](failed-flush-of-another-shard.md)
- [A failing primary filled its standby's disk](failing-primary-filled-its-standby.md)
- [A former member vouched for a deleted snapshot](former-member-vouched-for-a-deleted-snapshot.md)
- [A full target gave up a block for an unacknowledged write](full-target-gave-up-a-block.md)
- [A paused standby answered no repair](paused-standby-answered-no-repair.md)
- [A primary that could not read its disk kept its role](unreadable-primary-kept-its-role.md)
- [A read failed although a kept copy had its block intact](intact-block-on-a-kept-copy-is-not-used.md)
- [A read failed although a server kept the block after a promotion](set-aside-copy-hid-its-blocks.md)
- [A read gave up on an absent former member](read-gave-up-on-a-former-member.md)
- [A rejoin deleted the set-aside copy of a block that both members had lost](rejoin-deleted-a-set-aside-block.md)
- [A repair ignored the replies of a slow peer](repair-from-a-slow-peer.md)
- [A repair left the snapshots damaged](repair-of-a-shared-block.md)
- [A repair on an old disk changed a snapshot](repair-on-an-old-disk-changed-a-snapshot.md)
- [A repair undid or applied a revert for one block](repair-undid-a-revert.md)
- [A restart deleted a copy that was being set aside](set-aside-copy-deleted-at-restart.md)
- [A slightly old disk served old data while its peer was away](old-disk-serves-without-a-witness.md)
- [A stale replica was not rebuilt in place](stale-replica-rebuilt-in-place.md)
- [A superseded writer vouched for an old disk](superseded-writer-vouches-for-an-old-disk.md)
- [A write to its neighbor made a former member's block unusable](neighbor-of-a-bad-block.md)
- [An error marker destroyed a block that its former member had marked for an uncommitted write](marker-over-an-uncommitted-repair.md)
- [An old disk rejoined its former peer after 5 s](old-disk-rejoins-on-a-timeout.md)
- [An old disk undid a completed revert](old-disk-undoes-a-revert.md)
- [An uncommitted write replaced the last intact copy of a block](uncommitted-write-over-a-kept-block.md)
- [Damage across two log batches lost the second without a trace](damage-hid-the-last-log-batch.md)
- [Damaged metadata went unnoticed until a restart](metadata-was-not-scrubbed.md)
- [Deleting a revert's snapshot loses a block that a former member held](deleted-snapshot-of-a-revert-lost-a-block.md)
- [ENOSPC from a durable write can be the flush's error](no-space-from-a-durable-write.md)
- [Four failed seeds of the final code of 0.5.0](open-seeds-of-0.5.0.md)
- [Nothing noticed that two replicas differed](replicas-were-never-compared.md)
- [One flipped bit made every replica of a shard unverified](flipped-bit-unverifies-every-replica.md)
- [Repairs that cannot succeed slow a rejoin](repairs-slow-a-rejoin.md)
- [The survivor's re-mirror deleted the hidden snapshot with a block's last intact copy](survivor-remirror-deleted-the-preserved-head.md)
- [Transient read errors destroyed intact checksums](transient-read-errors-destroyed-checksums.md)
- [Two members held different contents for one unacknowledged write](replaced-write-returned-with-an-old-disk.md)
- [Writes waited for an operator when the only target was a former member](former-member-blocks-remirror.md)

### Loss of etcd

- [A blank volume waits for a promotion after a loss of etcd](blank-volume-needs-a-promotion.md)
- [A config that had not changed since the upgrade had no snapshot summary](unchanged-config-had-no-snapshot-summary.md)
- [A controller served a restored etcd before it knew of the restore](controller-served-a-restored-etcd.md)
- [A failed disk of a running server blocked `rebuild accept`](failed-disk-blocked-rebuild-accept.md)
- [A hint left the zone with its holder](hint-of-an-unheard-holder.md)
- [A loss of etcd brought back purged volumes and deleted snapshots](etcd-loss-revived-deletions.md)
- [A loss of etcd undid a create that had succeeded](etcd-loss-undid-a-create.md)
- [A loss of etcd undid a forced detach](etcd-loss-undid-a-fence.md)
- [A loss of etcd undid a resize that had succeeded](etcd-loss-undid-a-resize.md)
- [A loss of etcd undid an attach, and the guest hung](etcd-loss-undid-an-attach.md)
- [A promotion that a rebuild overtook stayed pending, with a wrong remedy](rebuild-overtook-a-promotion.md)
- [A rebuild chose a removed member as the primary](rebuild-chose-a-removed-primary.md)
- [A rebuild listed a snapshot without one of its segments](rebuild-listed-a-partial-snapshot.md)
- [A rebuild renamed a healthy volume for good](rebuild-renamed-a-healthy-volume.md)
- [A rebuild took a removal in the backup for the operator's decision](rebuild-trusted-an-old-removal.md)
- [A removed server that returned blocked all creates](removed-server-restarted-a-rebuild.md)
- [A zone that was being rebuilt asked for an upgrade](rebuild-asked-for-an-upgrade.md)
- [After a restore of etcd, a name led to a deleted snapshot](etcd-restore-served-a-deleted-snapshot.md)
- [`etcd restore` could not load a valid backup](etcd-restore-request-size.md)
- [Long names displaced the snapshot summary](long-names-displaced-the-snapshot-summary.md)

### Standbys, copies and promotions

- [A cached copy put both members into one domain](cached-copy-overrode-the-domain-rule.md)
- [A catch-up kept the peer's old recovery address](catch-up-kept-an-old-address.md)
- [A copy never ended after its candidate was evicted](evicted-candidate-stops-its-copy.md)
- [A crash undid a promotion, and left the promoted copy stale](unseal-overtook-a-promotion.md)
- [A cutover timed out during its source's flush](cutover-timeout-during-flush.md)
- [A cutover undid a takeover, and the client then waited 36 s](cutover-undid-a-takeover.md)
- [A degraded volume was copied as a move, which its only target refused](degraded-volume-was-copied-as-a-move.md)
- [A drain released the last copy of a segment](drain-released-a-segments-last-standby.md)
- [A group's revert marked an unconfirmed volume](group-revert-marked-an-unconfirmed-volume.md)
- [A listing that had become invalid read as "unchanged"](invalid-listing-read-as-unchanged.md)
- [A mirror with a hung disk stalled writes for ever](hung-mirror-stalls-writes.md)
- [A new standby evicted another shard's standby](standby-evicts-standby.md)
- [A promotion left the old pair serving](promotion-left-the-old-pair-serving.md)
- [A promotion never completed](promotion-never-completed.md)
- [A re-mirror restarted without end after a cancelled resize](remirror-after-a-cancelled-resize.md)
- [A restart evicted a volume's last standby](last-standby-evicted-without-evidence.md)
- [A scenario's control filled the zone with kept copies](control-fills-the-zone-with-kept-copies.md)
- [A server that lost only its peers, or only the controller, kept its copies](partial-cuts-replaced-nothing.md)
- [A server that reached no controller stayed the target of a re-mirror](unregistered-target-held-a-re-mirror.md)
- [A server with a hung disk ignored SIGTERM](hung-disk-ignored-sigterm.md)
- [A slow flush after a registration counted as silence](slow-flush-after-registration.md)
- [A slow flush kept a pair from forming](slow-flush-prevents-pairing.md)
- [A standby kept a retired wrapping key](standby-kept-a-retired-key.md)
- [A standby on a retained node aborted its server](retained-standby-aborted-its-server.md)
- [A standby that waited for its reservation aborted its server](unreserved-standby-aborted-a-server.md)
- [A standby was not listed while both members hung](standby-was-not-listed-while-members-hung.md)
- [A standby's answer was final while it refilled the chunk](standby-refilling-a-chunk.md)
- [A stream omitted changes in favor of a later trim](stream-omitted-changes-for-a-trim.md)
- [A streaming standby stayed its volume's "last copy"](streaming-standby-stayed-a-last-copy.md)
- [A target that restarted lost its copy](restarted-target-abandoned.md)
- [A target with a hung disk held its source's seal for 10 s](hung-target-holds-the-seal.md)
- [An old backup revived the key of a dropped call](backup-revived-a-dropped-call.md)
- [Idle volumes kept one copy beside their standbys](reserve-blocked-cached-standbys.md)
- [Load alone marked a disk as slow](merged-flushes-mark-disk-slow.md)
- [New standbys crowded one server](new-standbys-crowded-one-server.md)
- [No standby could exceed one shard's part of a disk](standby-was-limited-to-a-shard.md)
- [One slow server counted as a slow zone](slow-servers-counted-as-nodes.md)
- [Reads hid a disk's hung writes](reads-hid-a-hung-write.md)
- [Streams starved the moves that separate failure domains](streams-starved-background-moves.md)
- [The confirmation of a resize overtook a cutover](confirmation-overtook-a-cutover.md)
- [The controller's stand-in ignored the standbys](stand-in-ignored-standbys.md)
- [The lag of a single write was not reported](single-write-lagged-unreported.md)
- [The largest record outgrew the smallest replica](largest-record-outgrew-the-smallest-replica.md)

### Space and purges

- [A busy shard kept its quota](busy-shard-keeps-quota.md)
- [A cached copy that a clone pins counted as free space](cached-copy-pinned-by-clone.md)
- [A clearing chose a replica that could move nowhere](clearing-picks-an-immovable-replica.md)
- [A clone or resize with a reserved standby purged volumes and then failed](purge-for-a-reserved-standby.md)
- [A clone that could not fit purged a volume after a trim of its source](purge-for-a-clone-of-a-trimmed-source.md)
- [A clone waited for a minute in an empty zone](staged-origin-missed-the-pool.md)
- [A clone with segments purged restorable volumes and was then refused](clone-purged-and-was-refused.md)
- [A clone's create purged volumes and was then aborted, although it fitted](clone-overtakes-its-purges.md)
- [A create that could not fit purged deleted volumes](failed-create-purges.md)
- [A create with segments was refused although purges would have made room](segments-that-fit-one-layout-were-refused.md)
- [A delayed purge destroyed a volume that was restored since](late-purge-by-id.md)
- [A deleted volume blocked a create in its spread group](deleted-volume-blocks-spread-group.md)
- [A drain purged a deleted volume while its target restarted](drain-purged-while-its-target-restarted.md)
- [A drain that could not end purged deleted volumes](impossible-drain-purged-deleted-volumes.md)
- [A drain waited for a deleted volume of its spread group](drain-waits-for-deleted-spread-volume.md)
- [A fetch without space caused endless re-mirrors](fetch-without-space.md)
- [A last copy stalled a writer beside empty servers](last-copy-stalled-a-writer.md)
- [A purge beside a clone freed nothing on a full file system](purge-beside-a-clone-freed-nothing.md)
- [A purge deleted a kept copy with only a line in a server's log](purge-of-a-kept-copy.md)
- [A re-mirror waited although moves could make room on a disk with several shards](clearing-ignores-pool.md)
- [A re-mirror waited for moves while deleted volumes held its space](no-purge-while-making-room.md)
- [A refused revert kept its space](refused-revert-kept-its-space.md)
- [A refused volume with segments reserved the zone's free space](refused-segments-kept-reservations.md)
- [A resize or a move let writes evict a last copy](later-reservation-evicted-a-last-copy.md)
- [A resize purged a volume for a move that left out the snapshots](purge-for-a-move-without-its-snapshots.md)
- [A resize purged volumes and was then rolled back](resize-overtakes-its-purges.md)
- [A restart lost the pin credits of a thin disk, and the server then aborted](restart-lost-pin-credits.md)
- [A revert lost the space that was purged for it](revert-loses-its-purged-space.md)
- [A revert that only frees space was refused](revert-refused-although-it-frees-space.md)
- [A revert was refused for the space of a volume that no longer existed](purged-create-kept-its-request.md)
- [A server exited at every start on a full file system](restart-on-a-full-file-system.md)
- [A source with a full disk kept its copy](full-source-keeps-copy.md)
- [A storm evicted standbys whose space nothing needed](storm-evicted-standbys-that-fit.md)
- [A volume that was purged at once kept its reservation](purge-before-creation-leaked-a-reservation.md)
- [A write waited for snapshot space beside a kept copy, while other servers were empty](kept-copy-counted-as-free-snapshot-space.md)
- [A write waited on a full file system beside a cached copy](full-file-system-keeps-cache.md)
- [An automatic purge ignored a copy that was never reported](purge-ignored-a-copy-that-was-never-reported.md)
- [An automatic purge ignored hidden kept copies, and those of a server that is down](purge-ignored-hidden-and-absent-kept-copies.md)
- [An unknown overcommit ratio purged deleted volumes](unknown-ratio-purged-deleted-volumes.md)
- [Another volume's write evicted a last copy](allocations-evicted-a-last-copy.md)
- [Creates failed once deleted volumes held the spare space](deleted-volumes-stall-creates.md)
- [Creates with segments or a spread group purged volumes and then failed](purges-for-segments-and-spread-groups.md)
- [Deleted volumes blocked a snapshot, a revert and a snapshot's second copy](purges-for-snapshots-and-reverts.md)
- [Deleted volumes blocked writes, re-mirrors and drains](deleted-volumes-block-writes.md)
- [Deleted volumes hid a re-mirror from the purges](purges-saw-only-the-first-entries.md)
- [Idle grants used up the space for snapshots](idle-grants-block-writes.md)
- [Moves for snapshot space never ended](moves-for-space-undid-each-other.md)
- [Moves reserved no space for snapshots, and ignored the domains](moves-reserved-no-snapshot-space.md)
- [One waiting write blocked requests that needed no space](waiting-write-blocks-others.md)
- [Only pairs free trimmed space (open)](only-pairs-free-trimmed-space.md)
- [Placement made no room with volumes above a server's average free space](no-room-was-made-with-average-volumes.md)
- [Purged origins keep their space (open)](purged-origins-keep-their-space.md)
- [Requests evicted standbys for space that they did not use](trim-evicted-standbys.md)
- [Space that was granted earlier can evict a last copy (open)](earlier-grants-evict-a-last-copy.md)
- [The pool evicted the last copy of an unavailable volume](pool-evicts-last-copy.md)
- [The pool evicted the standby that was being promoted](pool-evicts-promoted-standby.md)
- [The retry of a refused copy needed space for its whole delta](retry-pinned-the-whole-delta.md)
- [Thin zones asked for sizes where data was meant](thin-zones-asked-for-sizes.md)
- [Trimmed space counted as stored](trimmed-space-counted-as-stored.md)
- [Trims waited for credit on a full disk](trims-waited-for-credit.md)
- [Writes over snapshot data, and clones, ignored the space pool](pinning-ignores-pool.md)
- [Writes waited for a full target after a bad block was repaired](full-target-waited-after-a-repair.md)

### Snapshots, clones and reverts

- [A clone waited for a fetch to a server that had become full](clone-waited-for-a-full-holder.md)
- [A deleted snapshot stayed readable](deleted-snapshot-stays-readable.md)
- [A deleted snapshot was still read](deleted-snapshot-was-still-read.md)
- [A drain moved a clone to a server without room for its snapshots](clone-moved-without-its-snapshots.md)
- [A failed clone left an unusable volume](failed-clone-left-a-volume.md)
- [A fetch multiplied snapshots that share data through reverts](fetch-after-reverts.md)
- [A member that could not fetch a snapshot was not always moved](blocked-fetch-is-not-moved.md)
- [A nearly blank volume above half a server could not be cloned](large-blank-volume-not-cloned.md)
- [A partly reverted group could be attached](partly-reverted-group-could-be-attached.md)
- [A pending snapshot outlived its name](pending-snapshot-outlived-its-name.md)
- [A promotion left a snapshot pending for ever](promotion-left-a-pending-snapshot.md)
- [A recorded revert was dropped](dropped-reverts.md)
- [A repeated snapshot create returned a later snapshot](repeated-create-of-a-replaced-snapshot.md)
- [A revert lost its claim when another shard held a grant](revert-lost-its-claim-to-a-transient-refusal.md)
- [A segmented revert stayed pending beside a deleted volume](segmented-revert-stays-pending.md)
- [A slow fetch for a clone restarts for ever](slow-clone-fetch-restarts.md)
- [A snapshot kept the reservation of a cancelled resize](snapshot-kept-a-cancelled-resize.md)
- [A snapshot made a client that only read supersede the writer](snapshot-marker-supersedes-writer.md)
- [A snapshot's attachment ignored the volume's I/O limits](snapshots-ignored-io-limits.md)
- [A snapshot's attachment kept a lifted I/O limit](snapshot-kept-a-lifted-limit.md)
- [A snapshot's attachment missed a new member](snapshot-attachment-missed-a-new-member.md)
- [A snapshot's attachment stalled after one bad block, or after the controllers had moved](snapshot-reads-stall.md)
- [A snapshot's read failed while a former member had its block](snapshot-read-ignored-a-former-member.md)
- [A snapshot's reader kept asking the member with the bad block](snapshot-reader-after-a-role-swap.md)
- [After the loss of a domain, a full disk was not unloaded](full-survivor-is-not-unloaded.md)
- [An audit did not read the snapshots](audit-skipped-snapshots.md)
- [An outdated answer vouched for a deleted snapshot](outdated-answer-vouched-for-a-deleted-snapshot.md)
- [Deleted snapshots with clones used up a volume's snapshots](deleted-snapshots-keep-their-slots.md)
- [Members that were stopped during a deletion served the snapshot](stopped-member-served-a-deleted-snapshot.md)
- [Snapshots kept trimmed rows for good](snapshots-kept-trimmed-rows.md)
- [Standbys were evicted for provisioned space](standbys-evicted-for-provisioned-space.md)
- [The backoff for a deleted snapshot delayed the fetch of another](fetch-backoff-outlived-its-snapshot.md)
- [The charge for snapshots was wrong in four ways](snapshot-quota-was-inexact.md)
- [The checks of a snapshot delayed other volumes](snapshot-checks-delayed-other-volumes.md)
- [The copy of a clone never finished](clone-copy-beyond-its-end.md)
- [The last copy of a snapshot was not guarded](last-copy-of-a-snapshot.md)
- [Two moves make a snapshot unavailable](two-moves-make-a-snapshot-unavailable.md)
- [Waiting clones held all of the API's slots for creates](waiting-clones-held-all-slots.md)

### Backups

- [A backup call that was repeated on another instance had a second effect](backup-call-repeated-on-another-instance.md)
- [A backup job hung after a CA was replaced](backup-job-missed-a-new-authority.md)
- [A backup job was joined by a call for a later snapshot](backup-job-of-a-replaced-snapshot.md)
- [A cached failed lookup hid the deletion of a backup's base](backup-store-caches-lookups.md)
- [A deletion in a bucket over its quota](deletion-in-a-bucket-over-its-quota.md)
- [A lost zone blocked the backup calls of a restarted API](lost-zone-blocked-backups.md)
- [A repeated restore joined a job whose token was revoked](restore-job-of-a-revoked-token.md)
- [A resumed restore of an incremental backup downloaded everything again](resumed-restore-downloads-again.md)
- [A schedule deleted the runs of an earlier group](schedule-deleted-runs-of-an-earlier-group.md)
- [A schedule was `current` for volumes that it had never saved](schedule-was-current-without-a-backup.md)
- [A stalled zone blocked the backups of the others](backup-jobs-shared-by-zones.md)
- [A stray file broke the listing of a backup store](stray-file-in-a-backup-store.md)
- [Backups were written where they would disappear](backup-store-not-mounted.md)
- [Creates failed on an S3 store that answers 403 for a missing key](backup-s3-refuses-missing-keys.md)
- [No backup could be deleted from a full store](backup-deletion-on-a-full-store.md)
- [Retention deleted snapshots that it must keep](retention-deleted-what-it-must-keep.md)
- [Scheduled backups stopped for good, or started from nothing](scheduled-backups-stopped.md)
- [The API erased the job that had just ended](api-erased-the-job-that-had-just-ended.md)
- [Two commands destroyed more than their user meant](commands-destroyed-more-than-was-meant.md)

### Clients, agents and segments

- [64 MiB of waiting writes hold up their NBD connection](waiting-writes-fill-their-connection.md)
- [A client stayed on a very slow path to its primary](client-stays-on-a-slow-path.md)
- [A CSI clone continued the pending request of another size](csi-clone-continued-another-request.md)
- [A CSI test failed when it recreated a volume in a spread group](csi-create-after-a-purge-in-a-spread-group.md)
- [A detach missed the pin of a ublk device](ublk-detach-missed-a-pin.md)
- [A large NBD request on a healthy volume waited for stalled volumes](large-request-waits-for-stalled-volumes.md)
- [A new NBD connection got the old size after a resize](handshake-states-old-size.md)
- [A restart left the NBD sockets owner-only](restart-keeps-socket-mode.md)
- [A saturated link of a compute host was shared unevenly](saturated-host-link-is-shared-unevenly.md)
- [A ublk device was removed under its user, or never](ublk-device-was-removed-under-its-user.md)
- [A wait behind data counted as silence](wait-behind-data-counts-as-silence.md)
- [An attachment's only client could not write without a controller](only-client-waits-for-the-controller.md)
- [An idle segment lost track of its servers](idle-segment-misses-moves.md)
- [An idle session stayed with a deposed primary](idle-session-misses-a-failover.md)
- [Idle probes used up a segmented volume's IOPS limit](probes-used-the-iops-limit.md)
- [kubelet kept the id of an agent that had lost its state](csi-kept-the-id-of-a-lost-agent.md)
- [One slow measurement kept a client on a slow path](one-slow-measurement-kept-a-slow-path.md)
- [One volume's outage stopped the writes of a healthy volume](urgent-queries-starve-the-others.md)
- [QEMU before 9.1 misses a crash of the agent while its device is stopped](qemu-misses-a-crash-while-its-device-is-stopped.md)
- [Requests over several segments took the agent's memory past its bound](segments-exceed-agent-memory.md)
- [Snapshots and segments take a saturated host link](exempt-readers-take-the-host-link.md)
- [Stalled writes grew a server's memory without a bound](stalled-writes-grew-server-memory.md)
- [The agent overwrote the firmware's memory](agent-overwrote-the-firmwares-memory.md)
- [The CSI plugin inferred success from a read](csi-inferred-success-from-a-read.md)
- [The repetition of a format could erase raw data](csi-format-erased-raw-data.md)
- [Two clients of one attachment both kept writing to a segmented volume](two-writers-on-a-segmented-volume.md)
- [Two clients that began at once during a controller outage ended each other](claims-during-an-outage-end-each-other.md)
- [With the agent's pool full, one stalled write held up the healthy segments](stalled-write-blocks-a-large-one.md)
- [Writes starved the reads of a segmented volume with an I/O limit](limited-writes-starve-reads.md)

### Live migration

- [A crash of the source's agent during a migration corrupted the guest](agent-crash-in-a-migration-corrupted-a-guest.md)
- [A late DELETE removed a later migration's attachment](late-delete-removes-later-destination.md)
- [A listing by host omitted a migration's second host](host-filter-omitted-a-migration.md)
- [A migration back to an unfinished one's source was accepted](migration-back-to-its-source-was-accepted.md)
- [A migration's destination saw a block change after its writer had exited](migration-reads-abandoned-writes.md)
- [A migration's destination that was cut off from the primary could not read](cut-off-destination-causes-no-takeover.md)
- [A migration's destination waited for a source that had no session](idle-source-blocks-the-destination.md)
- [A throttled source starved the reads of a migration's destination](later-writes-starved-a-destination.md)
- [An idle source kept a migration's destination from reading](idle-source-holds-destination-reads.md)
- [Reads waited for the second copy after a hand-back](hand-back-leaves-a-departed-writer.md)
- [The source of a migration still read after its forced detach](detached-migration-source-still-read.md)
- [Valid writes failed or stalled in a live migration](migration-fails-valid-writes.md)
- [Writes that nobody waited for applied after a hand-back](departed-writes-applied-after-a-hand-back.md)

### The controller and the API

- [A burst of snapshot listings deposed the controller](listings-deposed-the-controller.md)
- [A delayed registration ended a live session](delayed-register-ended-a-session.md)
- [A detach or resize ignored late acknowledgements](late-acknowledgement-ignored.md)
- [A leader that no server reached kept its leadership](leader-that-no-server-reaches.md)
- [A leader that was short of processor time lost its term](lagging-leader-lost-its-term.md)
- [A new leader was charged for its predecessor's delays](leader-inherited-a-used-extension.md)
- [A query that was not UTF-8 emptied other tenants' listings](query-that-is-not-utf8.md)
- [A refused resize dropped the limits of its call](refused-resize-dropped-limits.md)
- [A refused resize wrote to etcd without being charged](refused-resize-passed-the-write-limit.md)
- [A rename between two pages hid a volume or repeated it](rename-between-pages.md)
- [A repeated call succeeded although its effect had ended](repetition-succeeded-without-its-effect.md)
- [A resize that needed both members to move failed after the first move](resize-that-moves-both-members.md)
- [A rewrap succeeded while volumes still needed the old key](rewrap-missed-volumes.md)
- [A shard's configs did not fit into one frame](configs-exceeded-one-frame.md)
- [A sick zone filled the queue to Vault](zones-shared-the-queue-to-vault.md)
- [An attach that a later call had ended returned another agent's secret](overtaken-attach-got-another-secret.md)
- [An overloaded controller took its own backlog for silence](backlog-taken-for-silence.md)
- [An overwritten key file destroyed the last wrapping key](overwritten-key-file.md)
- [Calls without a key displaced the keys of callers](generated-idempotency-keys.md)
- [Delayed calls without a revision undid later ones](calls-without-a-revision.md)
- [Each segment's record kept memory for all other segments](segment-records-kept-memory.md)
- [One idempotency key for several volumes](idempotency-key-of-several-volumes.md)
- [One tenant took all of a zone's slots in the API](one-tenant-took-all-slots.md)
- [One tenant's calls filled etcd](one-tenant-filled-etcd.md)
- [One tenant's explanations failed the operator's status calls](explanations-blocked-operator-status.md)
- [Revert and delete ignored their body](ignored-request-bodies.md)
- [Revocations beyond a zone's limit kept the API from serving it](revocations-beyond-the-limit.md)
- [Small segments stalled a zone, and used up the quota of tombstones](small-segments-stalled-a-zone.md)
- [Starting the network threads could abort the controller](network-threads-aborted-without-descriptors.md)
- [The API client spent all retries on an instance that could not reach the zone](api-client-stays-with-cut-off-instance.md)
- [The API stayed with a sealed Vault node](api-stayed-with-a-sealed-vault-node.md)
- [The connection threads starved the API's main thread](connection-threads-starved-the-api.md)
- [The controller missed the exit of a killed server](killed-server-resets-its-session.md)
- [The repetition of a refused resize undid later limits](repeated-resize-restored-old-limits.md)
- [Vault silently replaced a lost key](lost-vault-key-was-replaced.md)
- [Wrong answers of the controller](controller-durability-fixes.md)

### Upgrades and earlier releases

- [`--epoch` failed with an API of 0.3.0](epoch-option-failed-with-an-earlier-api.md)
- [A migration's destination waits for a segment that a source of 0.3.0 has not used](old-source-opens-no-session.md)
- [A plain delete was final during an upgrade](final-delete-through-an-old-api.md)
- [A restarted agent of release 0.3.0 cannot write without a controller](restarted-old-agent-waits-for-the-controller.md)
- [A waiting write failed if another client exited during the agent's upgrade](withdrawal-during-a-suspension.md)
- [A write that had waited through an agent's upgrade failed in a live migration](restored-write-failed-in-a-migration.md)
- [An agent that went back to 0.2.0 served none of its attachments](agent-rollback-skips-attachments.md)
- [An upgrade changed a group schedule's mark](upgrade-changed-a-group-schedules-mark.md)
- [An upgrade closed the connections that it had inherited](upgrade-drops-inherited-connections.md)
- [An upgraded agent acknowledged writes that no replica had](upgrade-acknowledges-unsaved-writes.md)
- [An upgraded replica served no reader after its peer of 0.2.0 had failed](mixed-pair-serves-no-reader.md)

### Operator tools and alerts

- [A budget of 0 did not say what it still allows](zero-budget-hid-its-rate.md)
- [A discard right after a server's start was reported as failed](discard-after-a-restart-reported-failure.md)
- [A discard that had succeeded asked for a retry](discard-retried-onto-an-older-copy.md)
- [A forced relabel left every disk refused](forced-relabel-left-disks-refused.md)
- [A forced removal took only some shards of a failed server](forced-removal-of-some-shards.md)
- [A metric named volumes](metric-named-volumes.md)
- [A re-mirror from a source with bad blocks raised false alerts on its intact target](false-alerts-on-an-intact-target.md)
- [A repeated discard command selected the next copy](repeated-discard-command-selected-the-next-copy.md)
- [A repeated discard deleted another copy](repeated-discard-deleted-another-copy.md)
- [A server was listed above its capacity](server-listed-above-its-capacity.md)
- [A throttled segmented volume was reported as stalled, and not as throttled](throttled-segments-looked-stalled.md)
- [A volume that refused every call was shown as healthy](unconfirmed-segment-was-hidden.md)
- [A wait for snapshot space was blamed on a slow member, and reported too short](wait-for-snapshot-space-misreported.md)
- [An export saved the member instead of the kept copy](export-chose-the-member-over-a-kept-copy.md)
- [`BulkheadAgentDown` ended while the agent was down](agent-alert-resolved-by-itself.md)
- [`check-stop` permitted the stop of a volume's only live copy](check-stop-counted-an-unproven-member.md)
- [check-stop took a server that keeps a copy for a target](check-stop-counted-kept-copies.md)
- [`discard-copy` and `promote` defaulted to the first segment](discard-defaulted-to-the-first-segment.md)
- [disk erase refused a drained disk](erase-refused-a-drained-disk.md)
- [`disk show` listed a set-aside copy under a random id](disk-show-named-no-volume.md)
- [`rebuild discard-volume` purged a protected volume](discard-purged-a-protected-volume.md)
- [restart-all took two servers down together](restart-all-took-two-servers-down.md)
- [`server check-stop` can be wrong in both directions if few servers have room (open)](check-stop-on-a-nearly-full-zone.md)
- [`server check-stop` permitted a stop after which a writer waited for space](check-stop-counted-space-twice.md)
- [`server drain` kept waiting after `server resume`](drain-waits-after-resume.md)
- [`server list` omitted what snapshots pin](provisioned-bytes-omitted-snapshots.md)
- [The operator page printed failing commands and miscounted segments](operator-page-remedies-and-segments.md)
- [The operator page showed outdated states as current](operator-page-outdated-states.md)
- [The printed remedies for an awaited server were wrong](printed-removal-lacked-the-zone.md)
- [The removal of a server ignored restorable volumes](removal-ignored-restorable-volumes.md)
- [Three waits of a client named no cause](new-waits-named-no-cause.md)
- [`volume explain` blamed I/O limits that were lifted](explain-blamed-lifted-limits.md)

### Tests and documents

- [Injected bugs without a control](injected-bugs-without-a-control.md)
- [The documents contradicted each other and the product](documents-contradicted-each-other.md)
- [The driver of the recovery races lost its nodes](race-driver-lost-its-nodes.md)
- [The independent check of P3 was blind for a second](p3-check-was-blind-for-a-second.md)
- [The manual said that an undelete revives no snapshot attachment](undelete-and-snapshot-attachments.md)
- [The README's commands did not compile](build-without-unity.md)
- [The scenarios ran without standbys](scenarios-ran-without-standbys.md)
- [The servers' unit tests did not run the default write path](scripted-zone-default-write-path.md)
- [The simulator's operator and its frozen clock hid failures](simulated-operator-hid-waits.md)
