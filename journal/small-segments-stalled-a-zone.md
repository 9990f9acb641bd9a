# Small segments stalled a zone, and used up the quota of tombstones

**Found by** a tester of the control plane.

**How it showed.** One tenant created empty volumes with segments of 1 MiB. From about 50,000 replicas on a server, the servers lost their
leases in a loop. Separately, ten purges of volumes with 1,024 segments made every create fail for an hour, although `max-size` said that one fits.

**Cause.** A segment costs a server as much as a volume, and neither the quota nor placement counted replicas. The quota of tombstones
did count each segment as a volume.

**Fix.** A tenant may have 20,000 segments besides each volume's first. Restorable volumes count, or a loop of creates and deletes would pass
the limit. Placement gives no new volume to a shard with 32,768 replicas, which bounds all tenants together. Tombstones of later segments
have their own count, which refuses only new segments. `max-size` is 0 while the quota of purged volumes is used up.

**Cost.** A tenant that is above the new limit keeps its volumes, and cannot add segments until it purges some or gets a higher quota of
volumes. A server's reports and rejoins still take time in proportion to its replicas.

**Tests.** `RecordQuotaTest.SegmentsOfLiveRestorableAndPurgedVolumesAreLimited`, and `VolumePlacerTest.NodeWithTooManyReplicasGetsNoNewVolume`.
