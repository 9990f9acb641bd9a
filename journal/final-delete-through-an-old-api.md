# A plain delete was final during an upgrade

**Found by** a tester of the operator's tools. The API is upgraded last, so a zone can restore deleted volumes while an API
of 0.2.0 still runs. A plain `volume delete` through it purged the volume.

**Cause.** The request has `is_restorable`, so its absence meant a purge.

**Fix.** A delete is restorable unless its API can ask for a purge. A new field for purges would not do: the API of 0.3.0
asks for one by omitting `is_restorable`, and its purges would have become soft deletes. The two versions differ in the
quota, which always has `limit_ceilings` from 0.3.0 on, so the controller decides by that. An API that omitted the field
by mistake would only keep more data.

One existing test sent a quota without ceilings and expected tombstones. It now sends what the API sends.

**Cost.** None.

**Test.** `UndeleteTest.DeleteThroughAnApiWithoutPurgeIsRestorable`.
