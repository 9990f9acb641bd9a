# The identity of a disk

## Problem

A server formatted whatever looked blank: a missing file (its file system was not mounted yet), a missing
`/dev` path (which became a file in RAM), a zeroed label, a zeroed shard. It adopted the disks of another
region's zone `a`. The label had no checksum, and zeroing it brought the old shards back under a new
one. Three errors advised erasing the disk. Each was reproduced on a local cluster.

## Where the region's and zone's ids come from

| Option | Verdict |
|---|---|
| The controller draws them and keeps them in etcd | After a loss of etcd, the first disk to register would decide what the zone is |
| Configuration keys | The first plan. Released files lack them, a released program refuses unknown keys, and they can be mistyped |
| A hash of the CA | Every released host has it, but the documented rotation would orphan all disks |
| **A field of the certificate, starting as the hash of the CA** | Chosen. Old programs ignore it. A rotation reissues the certificates anyway, which is exactly when the two values start to differ |

The remaining gap is a rotation done with the released `region reissue` after the servers were upgraded.
The servers then refuse their disks, and `disk relabel --force` is the remedy.

## The label

Both copies lie in the first MiB. A copy at the end of the disk would survive `dd`, but released disks
have no room there, and a server that healed its label from it would overwrite the file system of whoever
had reused the device. `disk relabel` rebuilds the label from the shards' superblocks instead, on request.
With a divisor of the true shard count it would have found valid superblocks and hidden the other shards,
so it probes the larger counts too.

The migration only adds the two copies, so no state in between is unreadable. The first design wrote
them at start. That would have tied a released disk that was put into the wrong zone to that zone, so it
waits for the first lease.

The label lists the node ids. A shard whose superblock is blank or belongs to another formatting is then
damage, and the controller learns which nodes a server runs without counting shard indices, which a lost
disk would shift.

## Erasing

Asking the API whether each volume is healthy was rejected: a former member can hold the only good copy
of a block of a healthy volume, and a damaged disk cannot list its volumes at all. The running server
already has the one rule for deleting a replica, so `disk erase` accepts only a disk that is empty, and
anything else takes `--force`.

## Details and rare cases

- The region's and the zone's ids begin as hashes of the public keys of the CAs `region` and `ZONE.servers`. A certificate that states no ids implies those.
- A node is known by its id alone. The order of `data_path` and a shard's position on its disk select only its port.
- `disk erase` counts a standby or another copy as a replica only if it has a consistent prefix.
