# Three waits of a client named no cause

**Found by** a review of the fixes for [superseded writers](superseded-writer-vouches-for-an-old-disk.md), [segment claims](two-writers-on-a-segmented-volume.md) and
[abandoned writes](migration-reads-abandoned-writes.md), each of which added a wait.

**How it showed.** A write that waited for the claim of a degraded segment was blamed on the healthy primary of its own segment. A migration's destination waited for
the source's agent while the volume was `healthy`. With the controller down, a second client's log said only that its primary was reachable.

**Cause.** A client's report of a stall had no cause, and the controller dropped the reports of a migration's peer.

**Fix.** The client derives the cause from its own state. It logs the cause with the remedy, and reports it for `volume explain`. A claim is described for the whole volume,
after the state of the worst segment. A peer's report counts unless the holder has reported a stall of its own.

**Cost.** A volume is `degraded` while a peer's read waits. The client does not know whether another one has written, so the text for a first write names each thing that it may need. On a volume
with I/O limits, a peer's read or a first write may only be throttled, so only the agent's log names those two causes.

**Tests.** `test_wait_causes.py`.
