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
host. A copy of a running host's memory has the same boot id, writer id and number as its original, and cannot be told from it.

**Second fix.** A succession from before feature level 3 was not recorded. The superseded client therefore verified an old disk during an upgrade, and a reading of the code
showed that it still did after the level had risen. A `min_witness_number` of 0 now means that successions are unknown, and then no client with a number is a witness.
The controller gives a pair the number 1 if it creates it at level 3. For an older pair, the primary proposes the current number at its writer's first request at that level.
A member whose config has a number records successions even if it has not heard of the level.

Testing the node's own feature level would not have been enough: an old disk stores the new level when it registers, and would pass after one more restart.

This costs one write to etcd for each written pair after the upgrade. Until then, a member that restarts while its peer is away waits for that peer or its forced removal,
as it does without a writer. A rolling upgrade does not wait, because a restarted server pairs with its peers. A server of an earlier release needs no witness at all.

**Tests.** `Level2WitnessTest`, `FeatureLevelTest.OnlyAPairThatIsCreatedAtLevel3HasAMinimumWitnessNumber`, `WitnessTest.SupersededWriterDoesNotVerifyAnOldDiskThatForgotItsSuccessor` and the three tests after it,
`WitnessPolicyTest.SuccessionOutlastsTheLeaderAndKeepsTheEpoch`, and `succession.pml` with three controls.

## Details and rare cases

- A primary that has lost the number gets it back from the mirror, and never gives that client a higher one.
- The members know both facts only in memory. A primary that knows neither, as after a restart, has the controller record the next number as
  soon as a client without one opens a session, so that its first write does not depend on a controller.
- A release before 0.4.0 recorded no succession, so no client with a number is a witness for a pair that it created. For such a pair, the
  controller records the current number at the writer's first request. That request does not wait for it.
- A number that was offered is on both members, so the rejoin drops a higher one of a member that has restarted while its peer has not, or
  that is suspect. A replica that may not serve alone refuses nobody as superseded. A client that only reads takes no number, and neither
  does a delayed message of a client that has exited.
