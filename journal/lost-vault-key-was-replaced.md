# Vault silently replaced a lost key

**Found by** an independent tester. After Vault had lost a tenant's key, the next create made Vault generate another one of the same name.
The runbook's remedy, a restore of Vault, then destroyed that key and every volume under it.

**Cause.** Vault's encrypt call creates a missing key, and the API took any success for the established key.

**Fix.** Before it wraps, the API unwraps an earlier key of the tenant: the last one that this instance has wrapped, or else that of one of the tenant's volumes,
which it seeks in the volume's own zone first. If that fails, it refuses and names the volume.

| Option | Why not |
|---|---|
| A key name for each generation | A restore of Vault's storage drops the newer key under any name |
| Ask Vault whether the key exists | The documented policy cannot read keys, and a probe by decryption depends on the text of an error |
| Wait for every zone | A sick zone would stop a tenant's first encrypted create everywhere |

**Cost.** A wrap takes one more call to Vault. A tenant's first one on an instance lists its volumes.
An independent tester found that this waited 1.5 s for a hung zone, so it now skips a zone that does not answer the API's poll for revocations. That is known within a second.
A tenant that has only deleted volumes, backups, or volumes in a zone that does not answer still gets a new key.

**Test.** `test_lost_key_is_not_replaced_while_a_volume_needs_it`.
