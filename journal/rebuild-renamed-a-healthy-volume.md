# A rebuild renamed a healthy volume for good

**Found by** a tester of the operator's tools.

**How it showed.** Two volumes had swapped a name after the etcd backup, and the servers of the later one were late. The other became `db-ID`, and stayed so.

**Cause.** The later volume won a contested name even with an unconfirmed record from the backup, and the loser's new name was committed.

**Fix.** A confirmed record wins. That alone fails when both are unconfirmed, as after a restart of their servers, because a report of the same version does not
replace the renamed record. An unconfirmed record therefore keeps the name that it has yielded, and each resumed rebuild decides again.

**Cost.** None.

**Test.** `RebuildTest.OutdatedRecordTakesNoNameForGood`.
