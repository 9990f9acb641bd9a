# Rebuilding records without every server

After an etcd restore, the controller waited for every known server. One dead server, the usual state
of a large zone, kept all volumes without failover until an operator forced its removal. That in turn
gave up the server's replicas.

| Option | Outcome |
|---|---|
| Serve a volume once its recorded members have reported | Unsafe. After two cutovers, from (A, B) to (A, C) to (C, D), A has no replica and B an old one. With C and D missing, B's data would be served, and C and D would later delete theirs |
| Name the missing member as the primary, so that the other serves nothing | Rejected: that commits a config, which peers would pass on over the true one |
| Merge late reports while serving | Not built: a second copy of the merge, racing with failovers |
| Serve a volume if both members hold it | Tried, and unsafe. If A seals and never hears of (A, C), C can fail over and be copied to D, while A and B still hold the old config |
| Serve a volume if both members hold it **unsealed**, or no node is missing; resume the rebuild for the rest | Chosen |

A lease is for a whole node, so `Registered` lists the volumes that it does not cover. A late server
costs the zone about 6 s without a controller (a new term, 3 s for reports, another term), and only the
waiting volumes get a new epoch.

The simulator found what the design had missed. If both members of a volume are missing, the controller
has no record of it, and answered that the attachment had ended, which is an I/O error at the guest (2
of 4,000 seeds with etcd and server losses). While a node is missing, an unknown volume is now
unavailable, not absent. Afterwards 24,000 seeds with 71,000 restores gave one failure: with three
servers, one lost, a rebuilt member is empty and has no server to be replaced by.

## No server is known to be the last

The rule above trusted "no node is missing". Without a backup, or with one from before two servers were
added, the current members are not missing but unknown, and an outdated replica was served. So only the two
members or an operator can now settle a config, and an unknown volume stays unavailable until the operator
declares that all servers have reported. A timeout in place of that declaration would only have moved the fault.

A member that reports no replica is treated separately from a silent one. It is evidence of a deletion or a
move, so the declaration for the whole zone does not cover such a volume.

| Keeping a deleted volume deleted | Outcome |
|---|---|
| Drop the volume if one member lacks it | Rejected: the same report follows a move, and a create that a member missed |
| Servers keep every tombstone | Rejected: unbounded under a loop of creates and deletes |
| Servers keep their latest 1,024, and the operator decides the rest | Chosen. Displacing one costs a decision, never a wrong answer |

| Passing the counters of an earlier rebuild | Outcome |
|---|---|
| The wall clock | Removed: it can step back |
| Add a fixed gap to the reported counters | Rejected: two rebuilds from the same reports give the same epoch, and an interrupted one adds the gap twice, which a client may have seen |
| The servers' incarnations | Not enough alone: a client can learn a rebuilt config before any server has registered |
| The servers store the new counter before the rebuild commits it | Chosen. It costs one more round of registrations |

## Clones

Refusing a clone while its original is up was not enough. The clone of an idle disk has the original's
mark, so it would take over at the original's next restart. The controller therefore makes the original
register again, which leaves the clone's incarnation behind for good.

## An empty etcd looks like a new zone

With late servers and no backup, 6 of 3,000 seeds failed a call with "not found": a server with a blank disk
had registered first, and nothing showed a loss yet. Only the operator knows, so the procedure now has `etcd
restore --without-backup`. If that step is skipped, the first used disk still starts the rebuild, and a zone
without any volume record ends no attachment.

## A million volumes

Raising the size limit of `etcd restore` was not enough. With a restored backup of a million valid records
(465 MB), the rebuild handled all volumes in single turns of several seconds. Each cost the leader its term,
and the two controllers restarted the rebuild in turn: it had not finished after 150 s. In steps of 4,096
volumes it finished in one term, and the zone served 66 s after the controllers' start. Both runs had etcd
on tmpfs, no reporting servers and a heavily loaded machine.

## Details and rare cases

[The manual](../docs/operating/etcd-recovery.md) has the procedure and the usual cases.

- No volume can be created before the accept, because a late server may hold one with the same name. A read of a bad block that a former member may hold also waits for it.
- A volume that was detached shortly before the loss lists its detach as pending again. `rebuild accept` returns once its members have confirmed that, if they are up.
- A restart counts against a confirmation if no controller has checked the server since. Its disk may be old, or it may have missed a change that only late servers know.
  An unconfirmed volume does not fail over, move or accept calls, and a lone primary serves no reads.
- A protected volume can be discarded only if no server has reported its first segment.
- An unconfirmed record gets its name back once a late server has resolved the conflict.
- A snapshot that the backup has as pending is not taken. If the members of an unsegmented volume had already cut it, it is listed, as `recovered-ID` unless one of them has stored its name.
- The members that store a segmented volume's change are those of its first segment. A create waits for every segment.
- A shard holds up to 128 KiB of hints. If a hint's server goes down, another takes it. A tombstone is also kept as a hint while a server that may have the replica is down.
- The controller sees a clean stop, and normally a crash. It can miss the crash of a server that has only just registered.
- A volume that only the backup knows may have been purged, because its servers keep only the latest 1,024 tombstones.
- After a rebuild, a disk that was rolled back to a time after the backup is noticed only by its peer or its client.
- A pending promotion completes if the backup or a server had recorded it.
- An attachment ends if one member is missing and the other has restarted, because the missing member may have stored a detach.
- A group snapshot is `incomplete` until the servers of all its volumes have reported, and `delete-group` does not reach the missing parts meanwhile.

A hint is dropped once both members have the change. These are the results of a call while a member is away:

| Situation | A create or a detach | Other changes |
|---|---|---|
| One member and another server are up | Succeeds | Succeed |
| No member is up, and two other servers are | `pending` | Succeed if a member has stopped, and are `pending` otherwise |
| Only one member is up, or no other server has room for a hint | `pending`, unless the other member's disk was replaced or removed. The host of a pending detach is fenced | `pending`, with the same exception |

A member has stopped if the controller saw its process exit, if its server has a new disk, or if it was removed by force. A silent server may only be cut off, so it does not count.
