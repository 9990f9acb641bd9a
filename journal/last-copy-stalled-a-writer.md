# A last copy stalled a writer beside empty servers

**Found by** an independent tester, as a regression of [the fix that keeps last copies](allocations-evicted-a-last-copy.md). At a ratio of 1, a write waited for the space of another volume's last copy while three servers were empty.
It waited for about a minute, and without end if rebalancing was off. `volume explain` blamed the sizes of the server's volumes.

**Cause.** Placement unloads a disk only if its provisioned bytes exceed its capacity, and a last copy provisioned 1 MiB.

**Options.** Unloading every disk with less than 5% of room would also unload disks that are merely written in full. Rebalancing would then move volumes back onto a disk with a last copy, because it looks empty.

**Fix.** A server reports the rows of its last copies as provisioned. The existing rules then apply: placement moves volumes off the disk if their sizes no longer fit, before a write has to wait, and counts those rows when it chooses a target.
No message is new. `volume explain` names both possible causes of the wait. It cannot tell which one applies, because no report carries that.

**Cost.** An outage of both members of a volume can start moves off the server of its standby. That standby's disk then counts as overcommitted in `recovery status`.

**Test.** `LastCopyTest.IsReportedAsProvisioned`, with `UnloadingTest` for the moves.
