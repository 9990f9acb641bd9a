# A delayed purge destroyed a volume that was restored since

**Found by** a tester of the operator's tools, with a proxy that delayed one request. `volume delete ID --purge` timed out,
the tenant undeleted the volume and wrote to it, and the request then arrived and purged it.

**Cause.** For a deleted volume that was named by its id, purge and undelete sent no revision, because the API shows such a volume only in a listing.

**Fix.** Both commands take the revision from the zone's listing of deleted volumes. A purge of an id that is not listed
sends a revision that no volume has, so it still succeeds for a volume that is already purged, and changes no other.

**Cost.** The commands page through the deleted volumes that the caller can see, and are refused while a rebuild is not accepted.

**Test.** `test_purge_and_undelete_by_id_send_a_revision`.
