# Another volume's write evicted a last copy

**Found by** reading; [the earlier fix](last-standby-evicted-without-evidence.md) had left it open. With both members of a volume lost, a write to a new chunk of any other volume deleted its standby. While the members were only silent, that standby even ranked as a healthy volume's.

**Cause.** Credits were granted over the rows of standbys, and the store evicted when the write arrived. An accepted write cannot wait, so there was no moment at which the server could ask anybody. A volume without an entry in memory counted as healthy.

**Options.**

- Standbys commit their rows, as members do. The store would then never evict by itself, but each reservation of a whole size, for a move or a resize, would evict standbys for space that is never written.
- Ask only the controller. In a zone whose standbys fill the disks, writes to new chunks would then stop with the control plane.
- Interrupt the stream, so that the source's next `BeginCopy` is the evidence. A cached copy has no stream, and none begins without placement.
- Evict when the space is granted, and ask the controller and then the members. This was chosen.

**Fix.** A credit, a pin credit and each install of a copy or a fetch first make room in unused rows (`SpaceManager::make_room_for_rows`). They can wait.
A victim with a consistent prefix is evicted only within 2 s of an answer that its volume has a usable member. The controller is asked first, and after 40 ms the members, with a sync request that every release refuses with a description of its replica.
An answer evicts nothing by itself, so an outage leaves no backlog of evictions. A victim without an answer moves to the end of the order after 1 s.
The copy of an unavailable volume is no victim, and its rows count as committed. Writes that need them wait like those on a full disk, with the same alert, purges and moves.

No flag is stored and no message is new. The first version visited all standbys for each install on a full disk. The store now keeps their rows as a running sum, and a credit request visits them only if the free space alone does not decide it.

The simulator found [another flaw](streaming-standby-stayed-a-last-copy.md) in that version.

**Cost.** The first eviction in 2 s delays its write by 0.1 s, or its copy by 0.2 s. Standbys leave up to 3% of a shard earlier than before, which placement had not planned for them anyway.
A disk within a ratio of 1 can now refuse a credit: while it holds a last copy, until a member of that volume returns or an operator promotes or deletes it.

**What remains.** Space that was granted before the members were lost [can still lie under the copy](earlier-grants-evict-a-last-copy.md).
A tester later found [two reservations that bypassed the rule](later-reservation-evicted-a-last-copy.md), and that [the promised moves did not happen](last-copy-stalled-a-writer.md).

**Tests.** `LastCopyTest`.
