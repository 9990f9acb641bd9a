# Standbys were evicted for provisioned space

**Found in** a [run on separate machines](where-the-time-goes.md#the-first-run-lost-its-standbys-before-the-fault), where disks with 28% physical room lost all of their standbys.

**Cause.** Each standby counted 1 MiB against the provisioned limit, so a member that took a disk's last MiB evicted them. The unit tests showed two more forms.
An allocation that lacked provisioned space evicted every standby and then failed anyway. And a re-mirror that was allowed to overcommit could not begin on a disk without that MiB.

**Options.**

1. Every chooser in placement leaves the standbys' MiB free. Evacuations did that. Creates, drains and re-mirrors would have been refused for the sake of evictable data.
2. A standby provisions nothing. That changes the releasable, evictable and reported bytes, which the pool and the controller use, also below feature level 4.
3. The sums stay, and only the store's limit leaves unreserved replicas out. Chosen. A disk's other shards already ignored them in that way.

**Fix.** The MiB still counts as physical space, on which the manifest's size relies. Below feature level 4 the physical limit is the same as the provisioned one, so nothing changes there.
A standby that reserves its size now needs all of it, and an allocation that lacks provisioned space evicts only reserved copies. The rule for evacuations is gone.

**Not done.** A standby is created as a reserved replica of 1 MiB, so none starts on a disk that is provisioned to its last byte. Lifting the limit for that step would let another shard
see an overcommitted disk for a moment, lift its own limit, and grant pin credit from space that members were promised.

**Tests.** `StaysOnAFullyProvisionedDiskUntilAMemberWritesThere` and the two that follow it in `StandbySpaceTest`.
