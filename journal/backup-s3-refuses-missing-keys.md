# Creates failed on an S3 store that answers 403 for a missing key

**Found by** a review of what the code assumes about other systems. Under the prefix policy that the manual advises, some
stores answer 403 instead of 404. The check for a tombstone then failed every create.

**Cause.** Only 404 meant that an object is missing.

**Fix.** After a 403, the store lists the key's directory. The object is missing if that succeeds and lacks it. This is in
the store and not in the check for a tombstone, because a deletion and a listing also read keys that may be gone.

**Cost.** One listing for each refused read.

**Test.** `test_s3_store_may_refuse_the_read_of_a_missing_key`.
