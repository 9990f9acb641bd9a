# Writes waited for an operator when the only target was a former member

**Found by** a tester of the documented limits and a tester of the core.

**How it showed.** In a zone of three servers, a member failed while the third server kept a copy of the volume. Writes then waited without
a bound if that copy had supplied a bad block or had a later write. After a cutover to a standby, they waited for the whole audit.

**Cause.** A node had room for one replica of a volume, and a copy could only begin by releasing what was there.

**Options.**

1. Release it anyway, once the source has all of its blocks. That loses data with one failed disk: the source that had the bad block is lost
   during the copy, and its silent peer returns with the error marker.
2. Move the former member to another id in the store, where it goes on answering. The engine has no such operation. The repairer names holders
   by node, and one node would be both the peer and a former member.
3. Clone it in every case. A clone reserves the volume's size again, which a large volume does not find at 8% spare.
4. Use one mechanism for each kind of content. Chosen.

**Fix.** A former member whose *writes* the source has continues as a candidate that cannot be evicted. `KeptBlocks` records what the rule for
a former member's blocks needs, and marks replace its list of uncommitted writes. An error marker does not replace a block that the former member could
have supplied, so a source no longer clears a chunk that has a bad block. If the copy stops, the replica supplies blocks by the same record.

A former member with writes that the members lack is cloned under a random id, and the copy starts on an empty replica. Nothing automatic
needs those writes, so the clone only has to be listed, exported, discarded and purged.

Servers list their former members in the inventory. Placement tries them last. It also counts their reservation as room, because a full server
that held a former member had been no target even when it could be released.

**What the first version got wrong.** A server enabled all this one save of its state too late, so only after a restart. Every test had restarted the former member, and
only the script with the audit showed it. The simulator found two more faults under scattered rot. An interrupted copy did not count as the removed member,
whose inexact block alone is taken. And a source that had found its bad blocks by their checksums still cleared the chunk, and then stopped inside it, which lost
the block. The target now puts off the clearing until the chunk's last piece.

**Cost.** A replica cannot be promoted once a copy has begun on it, and a writer's late proof does not release a copy that is set aside.
Setting a copy aside needs the volume's size and its stored bytes as free space. Without that, writes still wait, now with the reason `kept_copy`.
A chunk with a bad block is sent whole, with its zeros. All of it needs feature level 3.

**Tests.** `LastResortTargetTest` and `test_kept_copy_targets.py`. The model `history` has the setting aside, with the control
`OVERWRITE_LAST_RESORT`. No model has bad blocks, which only the tests and the simulator cover.

**The simulator met the remaining wait** in a `tiny` zone of three servers, as `stuck_tenant`. One member was lost for good, and a promotion of the other had made two former members on the third server kept copies.
The first re-mirror's image took 2.25 of that server's 8 MiB, and left 1 MiB where the second needed 2. No rule can end that wait without deleting a kept copy.
A sweep with promotions and lost servers then found a variant, with the reason `no_space`, in which the images of two other volumes had filled the only target.
The simulated operator added servers only in the scales that are full by design. It then also did so in these states, which it read from the disks, so that a wrong reason from placement still failed the run.
That also ended shortages which kept copies had not caused, because it counted their sizes and not their bytes, and took evictable copies for used space. It now discards the kept copies of targets that lack the space after all evictions, and adds none.
Any other shortage therefore remains and fails the run. None of 1,800 scripted seeds reached this state, so `ZoneOperatorTest` builds it.

## A target that had physical room

With [credits](credits.md), a waiting writer's copy could exceed the provisioned limit of any target but this one, because an image and the chunks that it pins count as provisioned.
A unit test showed the wait on a disk whose other member had written nothing. Placement now chooses such a holder after all other targets if it has physical room, and the target repeats a refused allocation without the limit.
The disk is then overcommitted like any other. `FullyProvisionedTargetTest` covers the target. The process test of the reason `kept_copy` then failed because its write succeeded, and now fills the disk physically.

What remains is a limit. On a physically full target, only the deletion of a kept copy would end the wait.

After the cutover, an image pins by the rule for snapshots, so writes wait on a disk that is 98% provisioned and not overcommitted. Exempting those pins was not attempted.
A pin credit beyond the limit would also have to be restored beyond it after a restart, or the member could not rejoin.
