# The largest record outgrew the smallest replica

**Found by** `ReplicaRecordTest.LargestRecordFitsTheSmallestReplica`, before any release had it.

**Cause.** The [comparison of replicas](replicas-were-never-compared.md) added fields to a replica's record. With the largest config that a server accepts, and every other field at its maximum,
the record had 5,227 bytes. A replica of one chunk stores 5,200, so its server would have aborted.

**Fix.** A server accepts a config of 3,220 bytes instead of 3,250. The largest one that a controller can make has 3,219, so that costs nothing. The record has almost no room for a further field.
