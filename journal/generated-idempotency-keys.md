# Calls without a key displaced the keys of callers

**Found by** a tester of the operator's tools. After 14 calls without a key and two with one, a repeated revert ran again
and discarded acknowledged writes.

**Cause.** The API gives a call without a key one of its own, since it may resend the request. That took one of the volume's 16 entries.

**Fix.** The request and the record mark a generated key, and a volume remembers 16 of each kind. An API or controller of an
earlier release does not know the mark, so its calls count as before.

**A bug of that fix,** found by a tester of the clients. A volume's former name was stored only with the key of the rename. If that key was generated and then displaced, a
caller's older key no longer found its volume by name, and its repetition reverted a later volume of that name. The latest key of each kind now stores the name.

**Cost.** A record grows by up to about 600 bytes.

**Tests.** `test_calls_without_a_key_displace_no_key`, `RequestOrderTest.GeneratedKeysDisplaceNoKeyOfACaller`,
`RequestOrderTest.CallersKeyFindsItsVolumeAfterARenameWithAGeneratedKey`.
