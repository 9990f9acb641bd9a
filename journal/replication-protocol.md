# Replication protocol

The problem: two replicas, no write acknowledged on one, and a storm in which 40,000 pairs break at
once. The protocol is in `docs/internals/replication.md`. This entry records what else was considered. The
options were compared by argument and by the model checker, not by benchmark.

## Who wins a rejoin

| Option | Result |
|---|---|
| The primary's content overwrites the union of both in-doubt sets | Rejected. The committed watermark trails, so a primary with a slightly old disk overwrites acknowledged writes that the mirror still counts as in doubt. |
| Keep in-doubt records in the log and exchange them | Rejected. One frozen volume would pin the log that all volumes of the shard share. |
| The longer history wins; send the present content of each missing write's range | Chosen. Both members always hold a prefix of one history, so nothing is ever undone, and a catch-up message is idempotent: it applies only as the next sequence number. |

A node only ever declares *itself* stale. Letting the member that is ahead condemn its peer is
wrong: a delayed sync request carries an old last sequence and would condemn a good replica.

## Client fencing

The starting design stored a (attachment, reconnection counter) generation on both replicas. We use
in-memory sessions instead: a client sends I/O only after its open is answered, and a session ends
with its connection, with the primary role, or with a later open. That needs no disk write on
reconnection and no counter in the agent's state.

The first version had two holes:

1. A paused primary resumed, logged a fenced client's write, and the rejoin carried it to the new
   primary. A write now needs a lease or a confirmation before it is logged.
2. A lone former mirror showed a new client old data, and a rejoin later surfaced a write of the
   previous client. Withholding reads after every new attachment would have made a degraded volume
   unreadable after a normal detach, so only a forced detach does it.

## The lease wait

Options: the successor waits on its own clock; the controller commits only after the lease has
expired; the controller commits at once and withholds the config. We chose the third. The commit
and the copy overlap the wait, a live primary ends the wait by acknowledging, and any node that
knows a config may act on it, which lets members pass configs to each other during an outage.

## Tracking what a copy must send

| Option | Result |
|---|---|
| A cursor, as in a live repair | Cannot resume from the other member, or follow a writer for hours. |
| A dirty bitmap on the primary | Lost with the primary, which is when a standby copy is needed. |
| Hash comparison | Reads the whole volume on both sides. |
| A version (last sequence number) for each 256 KiB chunk, kept by the store | Chosen. Either member computes the delta from metadata. |

With versions alone, one 4 KiB write resends 256 KiB. A running copy therefore also keeps a 64-bit
mask for each dirty chunk. An uncommitted sequence number can be reused for other data after a
cutover, so such content is copied without a version.

## Sub-block writes

Read-modify-write is in the client library, not in the server. The client is the only writer, so it
can order overlapping writes, and every layer below sees whole checksummed blocks. The cost is one
more round trip for a partial block.

## Old disks

Comparing last sequence numbers is not enough. A node that was removed and later added again can
return with a disk from its first membership, with the same last sequence and a different last
write. Both members therefore store the epoch of the cutover that formed their pair.

### An old disk that forgot its seal

Source A seals, the cutover to (A, C) commits, A's disk is rolled back, and A rejoins B, which was
away. The two acknowledge writes in a dead epoch. The simulator hit this in 2 of 40,000 seeds, and
forgotten detaches in 3 of a million. Our first reaction was to call it unwitnessed and remove it
from the fault model. A review objected, rightly: the controller and C both know.

| Option | Result |
|---|---|
| Rejoin only after registration | Safe, but a restart during a control-plane outage stalls until the outage ends. |
| Rejoin at once if the peer has a lease | Unsafe. The cutover can commit after that lease was issued. |
| A second record of the seal, outside the data disk | A restored machine image rolls back both. |
| Register first; rejoin without the controller after 5 s | Chosen. It costs one registration on a normal restart, and 5 s during an outage. |

No protocol closes the rest: a cutover involves A, C and the controller, a rejoin A and B, and the only
common participant is the one that forgot. Registration alone was not enough either. A cutover that is
still in etcd's queue, or withheld, is missing from the answer, so the answer now waits for it. The
timeout counts timer ticks, since a paused process would otherwise wake up with it expired.

With those disks back in the fault model, 105,000 seeds passed. With the wait removed
(`skip_witness_wait`), 2 of 50,000 failed, one with a lost write. That is too rare for CI, which runs
the scripted case instead.

## Details and rare cases

- A member has lost acknowledged writes if it has no record of the cutover that formed the pair, or if both have one and its last sequence
  is below its peer's committed sequence. It marks itself stale, never serves again, and is replaced by a copy. So does a member whose
  uncommitted writes come from another pairing than its peer's writes with the same numbers, as on a restored disk image. If neither can
  show that its writes are the pair's, both wait for the controller to say which disk is old.
- A pair that has not formed within 1 s is degraded. That time does not run while the first attempt waits for a flush of either member,
  unless that member's disk counts as hung.
- A member that holds a grant to re-mirror the volume spends it on the missing writes first. A member that knows a later config passes it
  on.
- The controller does not change the epoch again while a config is withheld. The old primary may pass it on meanwhile, so the API can name a
  replaced primary for up to a second after the new pair has begun to serve.
- Both members may seal one epoch, with different uncommitted writes. A candidate that a config pairs with any other node than its source is
  therefore stale. Only an old disk gets into that state.
- A complete candidate whose source has gone proposes `UNSEAL` itself. An incomplete candidate becomes a cached copy 15 s after its copy has
  ended; after 10 s without a message it asks the source whether it has. A candidate that only its peer has promoted asks the controller for
  the config.
- A member that has no space for the volume's size keeps serving the range that it has. Requests beyond that range wait and let the others
  pass, and its peer reports the pair as degraded, so that a copy replaces it. A resize takes effect only after both members have reserved
  the space, so this state needs an old disk, or a resize by 0.2.0.
- A volume's limits on outstanding bytes and on I/O rates carry over from one session to the next.

- **The timeout of a seal.** If a sealed member's candidate is lost or takes 10 s, it proposes
  unchanged members (`UNSEAL`). That timeout doubles with each seal of the same copy, up to 80 s.
