# A migration's destination saw a block change after its writer had exited

## How it showed

A tester of the clients sent 200 writes through the source of a live migration, under an IOPS limit, and closed the connection. The
destination read the old content of the last block, and 15 s later the new one.

## Cause

The barrier for writes that nobody waits for was local to the source's agent. The primary ordered a read only after the writes
that had a sequence number, and not after those that waited for the limit or were still in the source's queue.

## Fix

- A read of the other host waits for every overlapping write that the primary has received from the holder.
- While the source has a barrier, its session states that (`Open.has_abandoned_writes`), and all reads of the other host wait. The flag
  travels in a new `Open`, because a released server closes a connection on a message that it does not know.

## Cost

The destination's reads wait for the source's abandoned writes, which on a degraded volume means for the second copy. The source sends
its writes in flight once more when the barrier begins and ends.

## A source that cannot announce them

Testers of that fix found five more ways: the source's agent was paused or upgraded, the primary failed or was moved so that the destination
opened its session first, or the agent had not noticed the exit of a client whose connection it was not reading. In each the primary
took the absence of a notice for the absence of abandoned writes.

Now a read of the other host needs the holder's session, and the answer to a *barrier check* that the primary has sent after the read
arrived. The agent asks the kernel which of its writers have exited, and answers once it has no barrier. An idle holder keeps a session
during a migration, and the client's own probes are exempt.

The alternative was to return every write that a read had overtaken, so that the source could drop it. A dead source would then not stop the
destination's reads. It was not built: the queue merges the writes of several clients, and an upgraded agent no longer has the requests to resubmit those of
the live ones.

That costs a round trip to the source for each batch of reads. While the holder's agent is away, the other host reads only after its first write,
a forced detach or a hand-back. An agent of 0.3.0 or earlier answers no check, so it is not asked.

## A source of an earlier release (open)

Such an agent does not say which writes it holds. To the primary, a write that was abandoned before a read looks like one that the guest started after it, and the latter
must apply. So the primary can only delay the read. Two ways to do that were built and run against the released agents, and both failed.

| Attempt | Result |
|---|---|
| Infer that the source holds no write. An agent of 0.3.0 answers each offer of a writer number, so the primary repeats the offer when it has no request of the source. The read starts if no write arrives before the answer | It gave the right answer for a paused source of 0.3.0. The block still changed after the read on a segmented volume with a limit of 2 IOPS, whose writes wait inside the agent, and with a source of 0.2.0, which answers no offer. It also starved the destination: beside a source with 64 writes in flight under a limit of 2,000 IOPS, a read had no reply in 15 s |
| Hold every read of the destination while the holder is of an earlier release | No read was answered wrongly, because none was answered. QEMU reads its disk when it starts, also with `-incoming`: the destination's had not started after 20 s, against 0.07 s otherwise. So no guest could leave a host whose agent has not been upgraded |

The first attempt trades a part of the bug for a new hang. The second is worse than the bug: migrating the guests is how a host is emptied for its upgrade, and the only way
to replace an agent of 0.2.0 without closing its connections. The bug needs a client of the source that exits with unanswered writes, and if that client is the guest's QEMU, the migration
has failed anyway. Neither attempt reaches a primary of an earlier release, which starts the read by its own rules.

To avoid the bug, upgrade the servers and the source's agent before a migration. An agent of 0.3.0 keeps its connections through that.
`test_destination_reads_after_the_abandoned_writes_of_an_old_source` in `tests/integration/known_issues/test_mixed_releases.py` is an expected failure.

## Tests

`test_destination_reads_after_the_writes_of_a_client_that_has_exited`, `test_destination_reads_after_the_abandoned_writes_of_an_absent_source` and
`test_forced_detach_of_a_dead_source_releases_the_reads_of_the_destination` in `test_live_migration.py`, and `barrier.pml` with three controls.
