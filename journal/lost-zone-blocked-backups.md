# A lost zone blocked the backup calls of a restarted API

**Found by** a tester of the operator's tools. With one of two zones down, a restarted API instance refused to list, create or restore backups in the healthy zone.

**Cause.** Every backup call waited until the instance had read the revoked tokens of most zones.

**Fix.** A create or restore needs only its own zone's list, like any call in that zone. A listing or verification needs any one list, since a token that a zone accepts could
read the backups by a restore anyway. A deletion still waits for most zones, because it cannot be undone.

**Cost.** A token whose revocation only the lost zone has stored can read backups through a new instance, as it can already use the healthy zone's volumes.

**Test.** `test_restarted_api_restores_the_backup_of_a_lost_zone`.
