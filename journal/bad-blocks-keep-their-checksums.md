# A bad block keeps its checksum, and any image may supply it

**Problem.** Reads failed although a running server had the block. With `--faults many_bad_blocks,promotion,drain,kill,power_loss`, 19 of the 4,000 seeds from 1799557000 failed at 0.4.0,
but only as a stuck tenant or as leaked space, so nobody had traced them. A dump of every replica's content showed the causes, and testers found two more on real processes:

- An error marker took the place of the block's checksum. After a promotion or a second loss, versions could no longer match it with an intact copy.
- A repair searched only some images: the head of a former member, the copies that were set aside, and the snapshot of the last revert.
- A lost unacknowledged write hid the acknowledged content, because only its own checksum was searched for.
- Nobody asked a standby or a cached copy.
- One damaged checksum page made 4 MiB of blocks bad and anonymous.

## Where the checksum lives

| Option | Result |
|---|---|
| In the mark | Only heads have marks, a snapshot's bad blocks do not. A mark is 32 bytes for a whole chunk, and 64 checksums would make it nine times as large |
| A second checksum array in rows and records | Changes the table, the log, the overlay and three messages, and each path that copies blocks must remember it |
| In the block's own bytes. Chosen | A marker is stored as data: the lost checksum, and a placeholder that fails it and encodes it. A read returns the placeholder |

Copies, catch-ups, snapshot fetches and folds already carry a bad block's bytes, so none of them changed. A server of 0.4.0 ignores those bytes, so no feature level is needed.
A marker now takes 4 KiB in the log and in its extent, which the row had reserved anyway. Tenant data that looks like a placeholder is harmless, since it is stored with its own checksum.

One marker must have no checksum: the one that a rejoin leaves on its sender. The peer may end with either the write or its substitute, so taking one of them from a local
snapshot could make the members differ. The first idea, to give that marker the peer's checksum, had this flaw. The checksum travels only in the catch-up's payload, and the sender learns it again from the peer's answer.

## Which checksums are searched

A holder whose block would be the right one by its sequence numbers, but is bad too, answers with that block's checksum. The repair treats content with this checksum exactly as it would have
treated the holder's block, and asks everybody again. This one rule covers the unacknowledged write, a marker from 0.4.0 beside a peer that still has the checksum, and a lost checksum page.
An inherited mark is given up only after all holders have answered, because only such a mark permits the acknowledged content in place of the lost write.

## Finding standbys and cached copies

| Option | Result |
|---|---|
| The source remembers its standby | Forgotten at a restart, unknown to the mirror, and no help for cached copies |
| Ask placement | It knows standbys, but not every image, and may be down for long |
| Holders announce themselves regularly | Needs links between all servers, for an event that almost never happens |
| The controller asks all nodes. Chosen | No stored state. One survey a second serves up to 256 pairs |

A read of a block that is really lost now fails about a second later, and waits while the zone has no controller.

## Checksum pages

Each page had two slots and used one. It is now copied to the other slot after the checkpoint, as table pages are. That broke four server tests, for a reason outside the store:
their helper hung a disk and killed the server, and the simulated disk kept the write in flight or not by a random draw, which the extra write had shifted.

`storage-bench` with one volume of 512 MiB, in three alternating runs on a loaded machine, wrote 3.55 to 3.58 blocks for each random 4 KiB write with one copy, and 3.54 to 3.56 with two.
The overlay merges many blocks for each page. A lightly loaded store with scattered writes pays up to one more request for each, off the write's path; that was not measured.

## What the simulator found afterwards

Each run now ends by damaging, on both members, a block that a third copy has.

- A read failed with a list of holders that was up to 5 s old, from just before the holder's restart. Only a complete survey that began after the repair now proves a loss, and a listed
  holder is awaited even while its link is failing. This was 2 of 2,000 seeds.
- Two seeds ended 6 ms after the primary's repair, and the check took the mirror's mark for a loss. It now waits until no mark is left, which is stricter.
- In one, placement evicted the standby 100 ms after the damage. That is allowed, so the check exempts a copy that has gone.
- One was not about bad blocks: the create of a clone waited for ever for the origin of a member that had been rebuilt in place.

## Results

| Sweep | Before retained images | With them |
|---|---|---|
| The 4,000 seeds above | No lost block; 2 volumes stayed unpaired | Stopped after about 2,500 seeds: no lost block, and 1 stuck tenant |
| `many_bad_blocks,unacknowledged_rot,promotion,drain,old_disk,kill` | 5 of 2,000 failed, as listed above | 0 of 4,000 |

The two waits that were traced are the known one for a target that keeps a copy and lacks the space for another, on servers that repeated promotions had filled.
Without the search for holders, a block is lost within the first 20 seeds of `--faults drain --in-order`.

## A marker that a write had overtaken

Seed 20003921 of the bad-block sweep at e7930280 returned an old write. A slow copy had read a bad block, and sent its marker 300 ms later, after the tenant had overwritten the block. The marker had the
checksum of the old content, but the source derived its origin when it sent it, and so gave it that of the new write. The new content then went bad too. The next copy sent a marker with the same origin, so the target
kept its own, and a repair later accepted the old content from an old disk because it matched the checksum.

| Option | Why not |
|---|---|
| Leave the block out, since it is sent again | A repair also counts as a write, and raises no version. A copy that is resumed would then miss the block |
| Compare the block's version with that of the read | A version covers many blocks, so a block that is never sent again would lose its origin |
| Read the chunk again | The search for the block on the candidate is under way for that read |

The sender now notes which blocks were written after it read them. Their markers get the origin that no holder satisfies, which a target already gives to its own bad blocks, and the source does not mark the new content.
`LostBlockCopyTest.MarkerThatAWriteHasOvertakenIsReplacedByThatOfTheWrite` fails with the injected bug `marker_with_later_origin`.
The first fix missed the writes that a standby's stream queues beside the last pass, which the test then showed.
