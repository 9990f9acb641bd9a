# A cached failed lookup hid the deletion of a backup's base

**Found by** a review of what the code assumes about other systems. On a mount that caches failed lookups, as NFS does by
default, a create took a backup that another host was deleting as its base. The result was `complete` and had no data.

**Cause.** Deletion without a lock needs each side to see the other's record. The directory store took `ENOENT` as proof,
both for a tombstone and for the directories `deleted/` and `manifests/`.

**Fix.** A key is missing only if the listing of its parent lacks it, and likewise up to the store's root. If the listing
has it, the lookup is repeated, and after eight attempts the command fails and names the cause. Listing `deleted/` instead
of reading the tombstone would not have been enough, because that directory's own lookup is cached too.

NFS revalidates a directory when it is opened, so the repeated lookup should succeed there. That is from its documented
close-to-open rule and was not tested. The test uses bindfs, which keeps the cached entry, so the command is refused.

**Cost.** One listing for each missing key. A create has two.

**Test.** `test_cached_lookup_hides_no_deletion_of_the_base`.
