# Modelling the protocol

## Problem

The replication protocol had been traced by hand only. It needed an exhaustive check that fits in a
test run, about a minute.

## What writing the model found

All four came from having to state each property and each step exactly, before the first search.
The first two are now controls (`NO_WRITE_PROOF`, `NO_SETTLED_ATTACHMENT`), and SPIN finds each in
fewer than 6,000 states. The other two are outside the model's abstractions.

1. **A fenced write lands.** A paused primary resumes after a force-detach and logs the old client's
   write. The mirror refuses it, but the rejoin then copies it. A write now needs a lease or a
   confirmation before it is logged.
2. **A block changes under a new attachment.** Only the dead primary holds the old client's last
   write. The lone mirror serves the old data, and a rejoin later brings the write. Rolling the tail
   back instead does not help: a cutover from the former primary brings it too. After a forced
   detach, such a replica now waits before it serves reads.
3. **An old disk of a node that was removed and added again** can have the same last sequence number
   as its peer, with other content. Members now compare the epoch of the cutover that formed the pair.
4. **A chunk version names uncommitted content**, and a later epoch reuses that sequence number. Such
   content now gets no version.

With 1 and 2 fixed, no search has found a violation.

## Keeping it small

Each action is one `d_step` and each message is one variable, so there are no channels to multiply
the states. The first version did not finish three nodes and three epochs in 45 s. Forgetting
proposals that the compare-and-swap must refuse, and leases of non-primaries, cut the smaller
three-node configuration with fencing from 2.4 M to 0.7 M states.

`NO_IN_DOUBT_WAIT` then passed, which showed a hole in the model: a client with one operation never
reads its own pending write. A client may now restart and forget a write. That took three nodes,
three epochs and two writes from 2.6 M to 23.0 M states and 142 s. It passes, but is too slow for
every run, so three smaller configurations cover it.

| Nodes | Epochs | Writes | Clients | Reads | States |
|---|---|---|---|---|---|
| 3 | 2 | 2 | 1 | yes | 1,058,638 |
| 3 | 3 | 1 | 1 | yes | 1,660,335 |
| 3 | 3 | 2 | 1 | no | 705,736 |
| 4 | 3 | 1 | 1 | no | 1,828,409 |
| 2 | 3 | 2 | 2 | yes | 2,928,130 |
| 3 | 2 | 1 | 2 | yes | 1,363,940 |

Each takes 3 to 15 s on one core.

## Differences from the implementation

The model waits after every detach. The implementation waits only after a forced one, because an
ordinary detach asserts that the client has drained. The model also gives a complete candidate no way
to ask for a later epoch. That is the same compare-and-swap as a sealed member's, and matters only
for liveness.
