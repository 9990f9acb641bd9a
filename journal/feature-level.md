# Raising the feature level

## Problem

A released server ignores unknown messages and a released controller drops unknown fields, so new
messages must wait for the last process of a zone. A released standby leaves no trace in etcd, and no
controller's configuration lists the other controllers.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| Who raises it | An operator: a forgotten command would leave safety features off | The leader, when nothing objects |
| Finding the standbys | A key written once: it outlives a downgrade | Keys that are rewritten while the level is low, counted against the number of controller addresses that the servers report |
| A server's support | A field of `NodeRecord`: a released controller keeps unknown fields, so it would outlive a downgrade too | A field of `NodeDescription`, which every registration replaces |
| Refusing a released controller | Only `controller/format` | Also a takeover by level, see below |
| Refusing a released placement service | It never reads `controller/format` | The version of `placement/state` follows the level |

Reading the released election showed a trap. A released controller that wins at level 2 fails to load,
steps down and campaigns again at once, so the leader key keeps changing and the standby never takes over.
A term's id now carries its program's level, and a standby replaces a leader below the zone's level at once.

An empty etcd starts at the newest level. `etcd restore --without-backup` starts at level 1 instead, and the
rebuild raises it to the level that the servers have stored.

## Older API instances

The controller refuses an API instance of 0.2.0. It cannot recognize one of 0.3.0, which is unsupported all the same.
