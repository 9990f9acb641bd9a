# Two moves make a snapshot unavailable

An independent tester drained the servers of both members, and also let the rebalancing move both. With every server up, the snapshot was `unavailable`, and a read waited 75 s for its fetch.
`bulkhead status` advised starting the servers that were down, or deleting the snapshot.

A move copies only the current data, and the new member fetches the snapshots afterwards. Placement does not know which members hold them, so the second move can remove the only one that does.
The former members keep their copies and supply the fetch, but serve no reads. No data is lost.

The advice is fixed: while a running server has a copy, the notice says to keep it running. The test is `SnapshotHealthTest.StatusAdvisesNoDeletionWhileARunningServerHasTheSnapshot`.

The cause is open, and no fix was tried. A move should not cut over while the remaining member lacks a snapshot that the leaving one holds. That is a new wait, which must not delay a re-mirror or deadlock with a fetch that lacks space.
`test_snapshot_stays_available_while_both_members_are_drained` is its expected failure.
