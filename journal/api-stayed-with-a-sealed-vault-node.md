# The API stayed with a sealed Vault node

**Found by** an independent tester. After a failover behind a load balancer, key calls failed for as long as callers repeated them.

**Cause.** A sealed node answers 503 and keeps its connections, and the client reused them.

**Fix.** After a reply that counts as an outage, the client closes that zone's idle connections. During an outage, each call therefore costs a handshake.

**Test.** `test_api_leaves_the_connections_of_a_sealed_node`.
