# Following the documentation as a new operator

## Problem

The package had only been unpacked, the units had never run, and nobody who did not know the code had
followed the runbooks. The tests pass the options that their author knows to be right, so they cannot
find a wrong instruction.

## Method

| Option for a real systemd | Verdict |
|---|---|
| QEMU with KVM | The kernel printed nothing in 40 s on the test machine |
| QEMU with software emulation | Boots in 3 s, but is too slow for a region |
| `systemd-analyze verify` | Passes, and found none of the faults below |
| **`systemd-nspawn` on a `debootstrap` root** | Chosen: four hosts, each an overlay and a network namespace, with sshd |

The hosts installed the package with `apt-get`, and then followed the pages word for word: deployment,
an upgrade and a drain under verified I/O, a disk's replacement and its move to another host, the three
etcd repairs, the rotation of all three CAs, a kill of all hosts, and a purge. A fifth root cloned the
repository and ran `make demo` and `make package` as a user with sudo. None of this is in the test
suite, which has a test for each fix to the program.

## What tripped

| Step | Fault | Fix |
|---|---|---|
| Upgrade | The snapshot encoding had changed within format version 1. The new server called a good disk corrupt and advised erasing it | Version 2, which refuses the disk and says why |
| Replace an etcd member | The page and the help gave etcd's usual port, not ours | 7379 |
| Check or defragment etcd | Both needed `etcdctl`, which the package does not install, and a full etcd had no alert | `etcd status`, `etcd defragment`, two alerts |
| Explain a tenant's volume | It needs the id, which `volume list` did not show | An id column and `--unhealthy` |
| `restart-all` | It took "up and healthy" for "restarted", which is also true before the controller notices a kill. Its command ran in `/`, without a terminal | It waits for a new incarnation, and runs the command in place |
| Remove a server | The next copy of the hosts' files started it again, and a new server of that name inherited the drain | `region generate` drops its files, and `server remove` clears its mode |
| Rotate a CA or the token key | The steps edited files that `region generate` overwrites | The steps edit the region's directory |
| `bandwidth = 10` | Read as 10 bytes a second | A rate needs a unit |
| QEMU under its own user | It could not open the socket | A set-group-ID socket directory |
| Restart a server on a compute host | All units declared the socket directory, so each restart reset its group | Only the agent's unit does |

## The kernel's NBD client

The documentation suggested `-persist` for agent restarts, from the manual. In a Linux 6.1 guest with
nbd-client 3.24, through a relay to the agent's socket:

| Mode | A stall of 36 s with `-timeout 0` | Agent killed and restarted |
|---|---|---|
| Netlink, the default, with `-persist` | The write completes | No process stays to reconnect. The write had not returned after 2 minutes |
| `-nonetlink -persist` | The write completes | The write fails, and the device then has size 0 |

The page now says to disconnect first. Surviving a restart would need the agent to hand its open
connections to its successor, which is not built.

The guest test downloads Debian's kernel package and unpacks it in the build directory. Listing it with
the test packages would have added a kernel to a developer's boot menu. It fetches
package lists of its own, which takes 6 s with the download, and works without root.

## libvirt, and growing a guest's disk

The documented `<disk>` with `<reconnect>` fails `virt-xml-validate` on Debian 12's libvirt 9.0, and is
valid without that element, which would make an agent restart an I/O error. `<qemu:commandline>`
validates, and under `virt-qemu-run` a guest's write waited through a stop and start of the agent. That
run used software emulation and no AppArmor.

"Reconnect to see the new size" gave a running guest no way to do so: `block_resize` fails with "Cannot
grow NBD nodes". Adding a second NBD node and setting the device's `drive` to it works in QEMU 7.2, and
needs nothing from the agent. A test runs the page's commands.

## Watching etcd's size

Prometheus could scrape etcd, but only with a certificate of the zone's control CA, which also opens the
records. The controller therefore polls the member that it uses, and exports the size.
