# A storm evicted standbys whose space nothing needed

**Found by** an independent tester. Within 10 s of the loss of 9 of 30 servers, the smallest third of the untouched volumes lost their standbys, on disks with free space. The hold-down let no other standby take that space.

**Cause.** Each sweep of placement compares the cost of all standbys with the room of the reporting servers, and derives a minimum benefit. The storm removed room but no cost, and every existing standby below the new minimum was evicted.

**Fix.** The minimum only decides whether a new standby starts. An existing one is kept, and adopted by a new source or leader, until a better one displaces it on its server or a write needs its space.

Freezing the minimum during a hold-down was rejected: the same evictions would follow a smaller failure, or the end of the hold-down.

**Cost.** A sweep looks up the copies of the volumes below the minimum too.

**Test.** `StreamingStandbyTest.StormEvictsNoStandbyOfAnUntouchedVolume`.
