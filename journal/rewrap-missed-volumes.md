# A rewrap succeeded while volumes still needed the old key

**Found by** independent testers in three ways: a clone during the command, a restore after it, and an API instance of 0.4.0, whose listing has no `is_encrypted`.
Each time the command exited with 0, and the volume was lost once the operator removed the old key.

**Cause.** The command made one pass over a listing, and nothing counted what still needed the old key.

**Fix.** It repeats until a pass changes no key's name, fails on a listing without the field, and prints the live and the deleted volumes of each key.
`--old-key` turns that count into a check, which is now the last step of a rotation. It also catches an instance that has missed the new key file, because that one wraps with the old key.
A restore rewraps the backup's key if the key service answers within a quarter of the timeout.

That last change is not sufficient by itself, since a restore must work without the key service. An undelete rewraps nothing, so the check counts deleted volumes.

A further tester found a clone that no listing shows, because it waits for placement. The controller now copies the source's key again when it commits the clone.

**Cost.** At least one more listing of the zone. A restore takes two key calls, and waits about a second for a hung Vault.

**Tests.** `tests/integration/test_key_rotation.py`.
