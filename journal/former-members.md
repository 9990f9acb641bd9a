# Deleting a former member only on the members' evidence

## Problem

A node deleted its replica as soon as it saw a config that did not name it. Three reproductions on real
processes lost acknowledged writes that way. A rebuild of etcd took an old replica for the volume, and
the current members deleted theirs. A primary with one flipped bit in its last log batch was copied, and
the returning mirror deleted the only copy of the write. And the last surviving copy deleted itself
after both members were lost. In each, the config was committed and the conclusion was wrong: a config
says who the members are, and nothing about what they hold.

## Options

1. **Put the cutovers in the config.** The former member needs no new message. But the record is what a
   rebuild gets wrong, a released controller drops the field, and a config cannot say that the members
   still exist, which is the third fault.
2. **Let the controller release former members** from the members' heartbeats. It needs a list of former
   members in etcd, one more commit for each cutover in a storm, and a feature level.
3. **Keep the history on the replicas, and let the former member ask both members.** Chosen. etcd takes
   no part, and the evidence is as fresh as the answer.

The question needed no new message. A member has always refused a `sync_request` from a node that is not
its peer, with a description of its replica. So a new former member is released by members that run the
released program. Their cutovers have no entry; one placeholder stands for all of them and counts as
having proof, which is the released program's rule plus the answer of both members.

## Rules that the obvious version lacks

- **A source may overwrite a former member on its own evidence.** With three servers and the new member
  dead, the former member is the only target. Waiting for both answers would block writes for ever. The
  copy is emptied first; the delta by watermark will replace that one step, and can take its watermark
  from `Descent::shared_sequence`.
- **A cutover is named by epoch and source.** Both members may seal one epoch, with different tails.
- **A candidate keeps the cutover apart from its history** until a config confirms it. Otherwise a
  candidate that lost its race looks forked, and loses its chunks.
- **Without proof, a tail is not enough to keep a copy** if the source has it too, or if the former member
  was the primary and knows what it acknowledged. Each kept copy pages someone, so both count.
- **A stored detach is proof only if it was stored with proof.** Reading "detached" from the config at
  startup fails after two restarts: the first stores a later attach and detach on a disk that lacks the
  writes between them.
- **A client's watch does not verify a mirror.** An acknowledgement from the primary may still be on its
  way. The mirror only asks for the failover, and the client's next `Open` verifies it.
- **A client's evidence is a number, not a flag.** A suspect is cleared by pairing with a peer that is
  not, and that peer may be its own fresh copy. `required_sequence` is stored and passed on.
- **A complete candidate can be the last copy.** If its source dies before the proposal commits, the
  candidate lifts the seal itself, and used to be evicted 15 s later. It is now kept like a former member.

## Rollbacks that remain

A restarted replica without proof still serves alone once the controller has checked its mark. Refusing it
would close the last unwitnessed rollback, but after a power failure of a zone, which restarts the clients
too, every volume with one dead server would wait for an operator. The peer's copy is kept instead.

Two limits were closed. A replica that knows that it lost records no longer rejoins after the 5 s timeout.
And each replica records the pairing that sequenced its latest writes, at the cost of one record for each
pairing that has a write, so two different writes with one number no longer pair.

## A proof after the cutover

A writer that was cut off while an unproven source was copied left a `later_writes` copy, although it knew
that nothing acknowledged was lost. A cutover now records its writer number, and that writer's next `Open`
proves it. A successor cannot, because it gets its number from the new pair.

If the writer has crashed too, the copy stays. The disks are then byte for byte those of a source that has dropped
one acknowledged write. Applying the write to the members would change what reads have returned, and a
timeout would delete on no evidence.

## Wrong guesses that the simulator found

- A read's reply carries the committed sequence, so that a reader is a witness. But a witness also vouches
  that every later write is its own, which was false while a departed writer's write was uncommitted.
- `required_sequence` came back from the old peer after a promotion, and made the promoted copy suspect again.
- Ordering kept copies by their last cutover listed the members that had lost a write before the former
  member that held it. They are now ordered by their last write.
