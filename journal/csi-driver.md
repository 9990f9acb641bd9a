# The CSI driver

No orchestrator could use Bulkhead. A driver's calls are repeated at any point, by a caller that trusts each success, so the work was to decide where
its state lies and when it may write to a volume.

## A program of its own

Linking gRPC, libnbd and libnl into `bulkhead` was measured with the development build, in 100 alternating runs:

| | Without | With |
|---|---|---|
| Processor time of `bulkhead --version`, median | 26 ms | 35 ms |
| Resident memory before the configuration is read | 23.3 MB | 27.8 MB |
| Its anonymous part | 2.8 MB | 3.5 MB |
| Shared objects | 77 | 102 |

That is a third more for each command, and 0.6 GB for 1,000 daemons. `bulkhead csi` therefore executes `bulkhead-csi`.

## No state in the plugin

- **Creates.** A listed volume may be a clone that will still fail, so a repeated call must repeat the API's create with the same idempotency key. A key derived
  from the name fails when the name is used again, because a deleted volume remembers its key for an hour. The key is random, and is stored in a label of the volume.
- **Order.** Attach, detach, resize and delete carry the volume's revision, so a dead plugin's request cannot overtake its successor's.
- **The fence.** A detached volume still gets a detach call, which waits for a pending fence. Only a volume that another agent holds needs none, since that attach has waited.
- **NBD devices.** A file that records `/dev/nbdN` can be stale, and would then name another volume's device. The kernel can store an identifier with the device,
  but Debian 12's `nbd-client` cannot set it, so the plugin sends the netlink message itself.
- **Snapshot names** are unique only within a volume. Checking the others would take one call for each volume, and make a snapshot wait for every zone.

## Formatting

| Option | Problem |
|---|---|
| Format if `blkid` finds nothing | It also finds nothing on an unreadable device, or after a damaged superblock |
| Read the whole volume | Minutes to hours |
| Ask for the allocation map | NBD has one, but ublk has none |
| Format only zeros, with `mkfs` on the device | An interrupted `mkfs` leaves neither zeros nor a file system, so the volume is stuck. A marker has no block that both `mkfs` programs leave alone |
| **Format only zeros, with `mkfs` on a sparse file** | Chosen. The plugin copies the file's data, and the superblock replaces its marker in one write |

The node reads nine samples of 1 MiB. The controller plugin adds whether the servers report any data, which covers the rest of the volume as of the attach.

## Times

`PYTHONPATH=tests python3 -m bench.csi_calls`, with the development build and nbdfuse, at a load average of 72 on 32 cores. The figures are the median and the
maximum of five runs in milliseconds, and include about 15 ms of the Python client.

| Call | ext4, 1 GiB | ext4, 1 TiB | XFS, 1 GiB | XFS, 1 TiB |
|---|---|---|---|---|
| Create | 56, 188 | 64, 87 | 45, 46 | 53, 79 |
| Attach | 42, 75 | 41, 75 | 51, 69 | 51, 76 |
| First stage, with formatting | 368, 478 | 4,746, 5,113 | 304, 354 | 1,612, 2,004 |
| Later stage | 138, 175 | 202, 222 | 224, 297 | 189, 318 |
| Publish | 18, 72 | 18, 34 | 16, 36 | 28, 43 |
| Snapshot | 58, 113 | 83, 86 | 56, 63 | 67, 108 |
| Expand to twice the size | 40, 100 | 51, 71 | 61, 170 | 108, 2,228 |
| Stage that grows the file system | | | 248, 297 | 710, 2,777 |
| Detach | 54, 83 | 67, 73 | 39, 71 | 39, 84 |

## Run by hand

csi-sanity 5.4.0 passes 74 of the 75 specs that apply. The other demands the error for a snapshot name that another volume has.

The shipped manifests ran on one node with nbdfuse and the real sidecars, built from their sources: external-provisioner 6.4.1, external-attacher 4.13.1, external-resizer 2.3.1,
and external-snapshotter 8.7.1 with its controller. The controller's pod had one replica and the host's network. That covered capacity, dynamic claims of all three kinds of
volume, ReadWriteOncePod, a snapshot, a restore, a clone, an expansion at the pod's next start, and deletion. The health monitor, the liveness probe and a second
node were not run, nor was a raw block volume under Nomad.

In a guest with Linux 7.3 and ublk, external-resizer and kubelet grew an encrypted ext4 volume and a raw one from 64 MiB to 1 GiB under a running pod. After a forced detach,
a pod's write failed, kubelet unstaged the volume, and the next pod mounted it.

## What failed in the tests

The plugin assumed that kubelet repeats a failed registration. It does so only for a new socket, so a plugin that started during an upgrade of the agent stayed
unregistered, and its node could neither mount nor unmount. The plugin now replaces its registration socket after each refusal.

runc's `NoPivotRoot`, the usual way to run containers from an initramfs, unmounted the guest's `/proc` as soon as a container had a shared mount. The guest
runs kubelet and containerd in a bind mount of its root instead.

## A published device's number

A raw block volume is published as a mount of its device node, which holds only a number. A tester closed the device, and had it released in three ways: an unstage, a stage after
a crash of the agent, and a forced detach with ublk. The next volume got the number, and the first path then reached that volume. With ublk, both had 259:0 although their names are random.
kubelet hides this by opening each raw device through a loop device. Nomad does not.

| Option | Problem |
|---|---|
| Ask tasks to keep the device open | The first version. A task that restarts cannot |
| Refuse to disconnect a device that the mount table lists | The agent removes a ublk device without the plugin |
| Keep a descriptor in the plugin | It ends with the plugin |
| **Keep the device open with a loop device** | Chosen. Its offset is a hash of the volume and the path, so sysfs identifies it, and its size is 0 |

## The temporary snapshot of a clone

The first version reused any snapshot `clone-csi-NAME`. A clone that had failed during an outage of placement therefore gave its old content to a later clone of that name, which Nomad's users choose.
A new snapshot in every call would restart a fetch for ever, and a limit on its age would do so for a large one. The plugin therefore remembers, for six minutes and only in memory, which creates have ended
as `pending`, and takes a new snapshot for all others.

## A create after a loss of etcd

A rebuild keeps a volume's labels and loses its idempotency key, so a repeated create failed with `ALREADY_EXISTS` for good. If the labels match the request, the plugin now returns the volume once it is healthy.

## Whether a volume is blank

The first version passed the servers' last report of the used bytes from the attach to the node. A tester had a volume with data formatted: the report was missing for a new clone and after a restart of the controller, and it
can be late. Refusing to attach without a report would have left the late ones. The node now asks its agent, which lists the volume's allocated ranges on the servers just before the format.

## Details and rare cases

- A clone that waits for a fetch keeps its temporary snapshot only while the same plugin gets the call again within six minutes. Otherwise the fetch starts again.
