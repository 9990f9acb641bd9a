# An unknown overcommit ratio purged deleted volumes

An independent tester lost restorable volumes in thin zones whose disks were nearly empty:

- One snapshot purged them after a server's restart, after the ratio was lowered, or on a disk that was provisioned above 97% of its limit.
- A drain purged its deleted volume although a stopped server had room for it, after a change of the controller's leader or at that server's start.

The controller took each disk's ratio from its server's last report. A new leader has no report of a server that is down, and a restarted server reports 1 until its first grants, so both looked full.
A snapshot also demanded 3% of the provisioning limit, although such a server admits it by physical room.

Counting purges in physical space had already made the tester's three snapshot cases pass. But it trusted the server's word that the disk is physically limited, which neither a restarted server nor one of 0.5.0 gives.
The purges for a write, a revert and a fetch had the same mistake.

Now the purger takes the ratio from the placement status that it polls, and uses the larger of that and the server's. The selector applies the server's rule for a physically limited disk itself.
A snapshot, revert, write or fetch purges only if the shortage cannot be due to a missing ratio: it is physical, the server has a ratio above 1, or placement has said that the ratio is 1.

A snapshot or revert that needs a purge may wait for the next poll, 0.5 s. A leader that has had no answer from placement purges nothing for provisioned sizes: the snapshot is refused, and the write waits for space.

Two short windows remain, both found by reading. A create that placement has refused uses the reported ratios until the first poll. And a server can still report a refusal from before its first grants just after them.

The tests are the `ThinPurgeTest` cases on snapshots, `WriteAndFetchPurgeOnlyOnceTheServerHasTheZonesRatio`, `UnknownRatioPurgesNothing` and `DrainAwaitsADownServerThatHasRoomByTheZonesRatio`.
