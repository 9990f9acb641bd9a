# The API client spent all retries on an instance that could not reach the zone

A tester of the clients cut one of two API instances off from a zone. Commands that began with that instance failed, although the other served the zone.

**Cause.** The client changed its address only after a failed connection, and that instance answered 503.

**Fix.** After a 502, 503 or 504, the next attempt and the next call use the next address. The delay and the retry budget are unchanged. A `pending` reply keeps
the address, because that instance has reached the zone.

**Cost.** None for a call that succeeds. When the zone itself is down, the retries are spread over all instances.

**Test.** `test_retry_leaves_an_instance_that_cannot_reach_the_zone` in `test_api_client.py`.
