# A standby kept a retired wrapping key

**Found by** two testers. After `encryption rewrap` and the removal of the old key, the export of a current standby failed. After a loss of etcd and both members, the rebuilt volume could not be decrypted.

**Cause.** The controller sends configs to members, and a copy asks for them only while it has no source. A stream can last for months, and its standby kept the config of `BeginCopy`. It missed every other change too, such as a rename, a protection or a fence.

**The same kind.** A retained image adopted each config in memory, but saved it only in a new epoch, and a rewrap keeps the epoch. A running standby also missed the change of its mode to `reserved`, and so reserved nothing.
Former members, cached copies and complete candidates already ask the controller every 2 to 30 s.

**Options.**

- Beginning the copy again for each version. It needs no message, but ends the stream, and under a writer the next pass clears the consistent prefix. Only a change of the standby's mode does this, because `BeginCopy` makes the reservation.
- Asking the controller periodically, which costs a query for every standby of the zone.
- The source sends the config when its version changes, in the order of the copy's messages. This was chosen. It costs one message and one record for each change.

A rewrap does not wait for these copies, because a server may be down for any time. The manual says to keep the old key until every server has run since.

**Tests.** `CopyConfigTest`, and the simulator's check `outdated_standby`.
