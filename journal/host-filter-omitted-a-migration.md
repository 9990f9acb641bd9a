# A listing by host omitted a migration's second host

**Found by** a reader of the listing's filters.

**How it showed.** `volume list --host` did not list a volume that the host was reading as a migration's destination, or as its source after the handover.

**Cause.** The filter compared only the host with the write access, and that of a pending fence.

**Fix.** It also compares the attachment's peer. This has no cost.

**Test.** `AdminTest.FilterByHostListsBothHostsOfAMigration`.
