# A clone waited for a minute in an empty zone

**Found by** a tester of the core, on servers with four shards.

**How it showed.** A clone that needed further holders of its snapshot stayed `pending` for 54 s or more, while nothing was copied.

**Cause.** The new holder asked the space pool for the snapshot's size, was told to wait, and did not repeat its request. The controller repeated the order after 5 s, which is also when the pool takes an unused grant back.

**Fix.** The node repeats the request every 100 ms while it waits for the pool.

**Cost.** None.

**What remains.** By reading, if another volume takes the new holder's space first, the controller chooses another holder only after the fetch's timeout of 5 minutes.

**Test.** `test_further_holders_of_a_snapshot_take_the_space_of_other_shards` failed in three of three runs without the fix.
