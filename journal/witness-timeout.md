# The witness timeout

## The problem

After a power loss of servers and compute hosts, a restarted replica whose peer stays dead has no witness. With nine servers and one left dead, all 14 of its volumes were
unavailable until an operator forced its removal. With 1% of a zone dead, that is 2% of all volumes, and one command for each server.

No evidence off the write path can prove that a disk is not an old image, so the default stays. The timeout is an operator's standing statement, and `release-awaited` is the same statement once.

## Who decides

| Option | Why not |
|---|---|
| Each server times out by itself | It cannot tell a dead peer from a cut link, and knows nothing of a rebuild |
| Treat the peer as removed (`AbsentNode.is_lost`) | That also gives up the peer's copies of bad blocks, and a server would apply it to replicas that the controller has not examined |
| The controller sends a waiver for named replicas | Chosen. It is not stored, so a restart before the cutover waits again |

## How the standby is heard

A copy already refuses a source that is behind its watermark. That was not enough, and the simulator's `skip_copy_survey` shows why: a released primary answers reads before any copy begins.

| Option | Why not |
|---|---|
| Serve nothing until the cutover | Placement may choose another target than the standby, and an idle volume waits a minute for its copy |
| Standbys tell the members when they start | Silence proves nothing, and a standby that did not restart has no reason to speak |
| Ask placement | It is not trusted with safety, and knows no histories |
| Send every node the waiting pairs' ids | 60 dead servers of 6,000 have 28,000 pairs, which is 1.3 GB in all (calculated) |
| Send every node the dead nodes' ids, and wait for all that are not down | Chosen. Each answers with a few entries |

A standby whose server is down too cannot be heard, and does not hold the release up. `witness_timeout.pml` shows that a survey must not outlive a registration of the member (`REUSE_SURVEY`).

### An evicted standby

When a member restarted within the 1.5 s in which placement still took its dead peer for alive, placement judged the standby by the old image's inventory and evicted it. The survey then heard nothing.

| Option | Why not |
|---|---|
| Placement evicts nothing of a pair with an unproven member | It is not trusted with safety, and the holder also evicts for space and by age |
| The holder refuses to evict | It does not know that a member is unproven, and a write that needs the space would wait |
| Store the watermark at the eviction | A new kind of record on disk, for the case that the holder also restarts before the survey |
| The holder keeps the watermark in memory | Chosen. It covers every cause of a deletion, and a watermark never becomes false within its history |

## When it starts

The first rule was a majority of the server's other peers. With three domains, half of a survivor's peers are in a dead domain, so the timeout never started: 96 of 120 volumes stayed unavailable.
Peers that can fail together with the awaited one no longer count. Any majority can still be out of reach, as when two domains are dead, so the delay is also bounded. It only spares copies, and safety does not depend on it.

## Backups

A backup of etcd omits the setting. A restore could otherwise renew a statement that the operator has withdrawn, at the moment when the controller's marks are old too.

## One decision

Three callers each had their own conditions for verifying a replica. They now only collect evidence, and `decide_trust()` weighs it.

## Details and rare cases

**The steps of a release.**

1. A restarted server's timeout starts when more than half of its peers outside the awaited server's rack and failure domain are up, and after 2 minutes at the latest.
   A new controller leader starts it again.
2. If the peer is still down at its end, the controller collects the [watermarks](../docs/internals/copies.md#watermarks) of those pairs' standbys and other copies.
3. A presumed replica that lacks a write below a watermark becomes suspect. The others serve, and are copied.
