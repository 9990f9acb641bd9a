# A superseded writer vouched for an old disk

**Found by** a review of the [witnesses](old-disk-serves-without-a-witness.md).

**How it showed.** A second client of one attachment superseded the first, which was cut off, and wrote. Both members crashed, and one returned
with a disk from before the succession. The first client's last sequence number matched that disk, which then served the older data.

**Cause.** Only the two members knew of the succession, and the disk had forgotten it.

**Fix.** Before a primary gives a client the next writer number, the controller commits it as the pair's `min_witness_number`. A restarted member gets that
config when it registers, and a client with a lower number verifies nothing. The record comes before the number, so a successor that waits for a controller has not yet
stopped its predecessor.

| Option | Why not |
|---|---|
| The writer is no witness | Every attached volume would stop while its other server is slow to return from a power loss |
| Tell the controller afterwards | The successor and both members can fail first |
| Raise the attachment number | Calls and stored attachments refer to that number, and the superseded client would start again as a new writer |
| Record every first write | An agent's crash during an outage of the controller would stop all writes of its host |

The last one is avoided in two cases without a running predecessor: the first writer of an attachment, and a client with the predecessor's lock id.
An agent derives it from the boot id and the inode of the lock that it holds. The members keep the lock id only in memory, because a stored one
could come back with an old disk.

**Cost.** Any other succession takes one write to etcd for each pair, and waits while no controller answers. That includes the first write after a reboot of the compute
host. A succession from before feature level 3 is not recorded. A copy of a running host's memory has the same boot id, writer id and number as its original, and cannot be told from it.

**Tests.** `WitnessTest.SupersededWriterDoesNotVerifyAnOldDiskThatForgotItsSuccessor` and the three tests after it,
`WitnessPolicyTest.SuccessionOutlastsTheLeaderAndKeepsTheEpoch`, and `succession.pml` with three controls.
