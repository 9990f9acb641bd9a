# A slightly old disk served old data while its peer was away

**Found by** a tester of the documented limits, and by the simulator (seed 70188253).

**How it showed.** A zone and a client's host lost power just after a write. The primary returned with a disk that lacked the
write, because of an old image or one zeroed log sector, and the mirror returned late. The primary served the old content, was
copied, and was reported as `healthy`. A snapshot and its clone inherited that content. The mirror kept its copy, and a purge
of the volume then deleted the only copy of the write without a message.

**Cause.** A restarted replica was trusted as soon as its disk's position was no lower than the last one that the controller had
recorded. That position trails the acknowledgements by up to 10 s, and by any time while no controller runs.

## Fix

A restarted replica serves alone, or is a source, only with a witness, or once its peer has lost its data.
[Replication](../docs/internals/replication.md#restarts-and-old-disks) lists both. Three witnesses existed and only gave a cutover its proof: the
peer, the writer and a stored detach. Two are new, so that common sequences of faults need no operator: the node's own clean stop,
and its record of the peer's exit.

The first design had the controller record a log position at those two moments, and compare it at the next registration. It was
dropped for three reasons.

- A position says that the disk has not gone back since, not that the replica was complete then. An old disk that nobody had
  noticed would have become proven by one clean restart. `RECORD_STOP_WITHOUT_PROOF` in `history.pml` shows that.
- A heartbeat that follows the peer's exit can report a position below a write that the peer had already confirmed, and that the primary
  acknowledges once its own flush ends.
- A clean stop would have counted only while a controller ran, and a zone is often shut down with its controllers first.

Instead each proven replica writes the stop into its own record. The log orders that after all its writes, so a disk that has the record has the
writes. The controller only says that the stopped node has been issued no later incarnation. A rebuild issues new incarnations to the nodes
that report and says nothing of the others, so a restored backup is no witness. Both records need feature level 3, because an earlier server
[rejoins on a timeout](old-disk-rejoins-on-a-timeout.md).

Requiring a witness would have added four hangs, which the fix avoids:

| Case | Remedy |
|---|---|
| Only a primary can be verified by its writer, and an unusable mirror never becomes one | The condition `UNPROVEN`, which may take the role of a primary that is down or unusable. It never takes it from a usable one, or the two would swap for ever |
| The peer is stale and has a longer history, so it verifies nothing and never pairs | It has lost data, like a peer with a new disk, so the replica serves without proof |
| The peer never had the space to create its replica | Likewise |
| A volume is created and attached before its member hears of it, and the other member crashes | A replica that a process creates after its first registration cannot have been lost in a rollback, and is proven |

A replica that serves without proof gives its cutover none, so a removed server that returns keeps its later writes. A purge still deletes such a copy, because the tenant has asked for
all of the volume's data to go, and only an operator could discard it otherwise. The server now logs that with the copy's last sequence number.

## What remains

- A forced removal is the operator's statement that the peer's data is gone. If it is not, and the remaining disk is old, that disk serves.
- A superseded client could verify an old disk. That has [its own fix](superseded-writer-vouches-for-an-old-disk.md).

## Cost

A volume is unavailable if one member restarts after a crash while its peer stays away, no exit of that peer was seen, and the writer
has gone too. A power loss from which a server does not return is such a case. `BulkheadServerAwaited` names the server, and one forced removal releases all its
peers. A clean stop, and the exit of a peer, each log one record for every replica concerned.

## Tests

`WitnessTest` (servers), `WitnessPolicyTest` (controller) and `test_old_disks.py` (real processes) cover each witness, each false one, both roles and the
remedy. `history.pml` no longer excuses an old disk, and has the controls `SERVE_WITHOUT_WITNESS`, `RECORD_STOP_WITHOUT_PROOF` and `IGNORE_REGISTRATION`.
Three older controls stopped failing, because the witnesses now prevent what they inject; the model got an operator who removes a peer that still has its data, and they fail again.
Three controls of the simulator likewise need `serve_without_witness` beside their own bug now. With that bug alone, 600 seeds each of the faults `last_batch_rot` and `old_disk,isolation` pass.

The simulator used to suspend ten checks after `unwitnessed_old_disk`, and its operator promoted and discarded copies there. All of that is gone. Its operator forces
the removal of a server that is lost for good if a peer waits for it.

## Details and rare cases

- After a loss of etcd, a restarted replica whose volume the controller reports as unconfirmed does not rejoin until the rebuild has settled
  its config.
- No client verifies an unverified replica, because the damaged batch may have held a write that another client has read, or that client's
  writer number.
- An unproven mirror becomes the primary if the primary is down or unusable, so that its writer can verify it. An unproven primary yields
  its role to a proven mirror.
- A replica is proven if it is created for a volume that was never attached or is newer than the node's first registration.
- A replica is suspect if the disk's mark (incarnation, log position) is lower than one that the controller has seen; a client or the peer knows of an
  acknowledged write that it lacks, or a copy of a committed one; or a member has to create its replica after a cutover or a rebuild of etcd.

- **An unproven replica.** A presumed replica without a witness is **unproven**. It stores detaches, and serves nobody. `volume explain`, `status` and
  [BulkheadServerAwaited](../docs/operating/runbooks.md#bulkheadserverawaited) name the server to start. The replica also serves once its peer is stale, has a new disk or was removed by force. It then
  has no [proof](../docs/operating/former-members.md#history), so a peer that returns after all keeps its later writes.
