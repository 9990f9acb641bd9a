# Backups

## Problem

When 30% of a zone is lost for good, 9% of its volumes lose both replicas, and nothing outside the zone had their data.
A backup has to outlive its region, cost what changed, and survive the deletion of any other backup.

## The format

These options were weighed on paper. Only the chosen ones were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What an incremental stores | The changed 4 KiB blocks, in packs of 4 MiB, and a full index for each changed GiB | Fixed chunks named by their hash: one 4 KiB write uploads a whole chunk, so a database's incremental is nearly full. A chain of deltas: a deletion must merge data, and a restore grows with the chain |
| Finding changes | The engine's differences of two snapshots | Comparing hashes needs no kept snapshot, but reads the whole volume |
| Old packs | Rewrite a pack's rest when less than half is used | Never rewriting lets one block keep 4 MiB. The price is an upload above the change: in a random test on 40 and 130 MiB, most incrementals were within twice the written bytes, and the worst was 6.6 MiB for 344 KiB |
| Sharing | Within one volume | Across tenants it would reveal who has a block, and a prefix could not be a unit of access control |
| Resuming | The plan is stored first, so a pack's key fixes its content, and a listing says what is missing | A local state file is lost with its host |
| S3 | libcurl, which signs, and expat | Debian 12 has no AWS SDK for C++, and an SDK's default credential chain contacts a metadata address |

libcurl 7.88 signs a query as it is written, and does not send the payload's hash. So we sort the query and add that header.

## Deleting without a lock

A lock in a store needs conditional writes or a clock, and a dead holder blocks everyone. Instead:

1. A create writes its `started` manifest, which names all of its base's indexes, and then checks that the base has no tombstone.
2. A deletion writes its tombstone, lists the backups, reads their references, and lists again. It starts over if one was added.
3. It removes only unreferenced objects of backups that had a tombstone in its first listing.

Either the create sees the tombstone and chooses another base, or its manifest precedes the tombstone and the deletion
sees it. The second listing covers a chain: B uses A's objects, C starts from B, and B is deleted during the scan of A's
deletion. A backup that starts after the second listing takes its references from one that the scan has read. An
unreadable manifest or index stops the deletion, since its references are unknown.

A unit test runs up to three creates and deletions under 200 seeded schedules, pausing and killing them between store
calls. Another pauses a deletion and a create at each of their calls.

## Who moves the data

| Option | Outcome |
|---|---|
| The command, with an agent's key and the store's credentials | Built first, and kept: it needs no configuration, and lists and verifies without a region. But a tenant has no agent's key, and whoever has a shared bucket's credentials can read every backup. The token's filter alone is no isolation |
| Jobs of the API, on stores that the operator names | Added. A tenant needs only its token. Each job is a child process, so compression stays off the API's threads, and cancelling is closing a socket |
| Jobs with a URL from the caller | Rejected: a tenant could make the API write to its own file system or call any address |
| Job records in etcd | Rejected: the store and the volume already hold all that a resume needs, and a job spans zones |
| Storage servers upload | Rejected: every server would need the credentials and a route to the store |

## Restore

The volume's record has `restoring_from` from its creation, and only the holder of the restore's attachment can clear it.
So a fenced restore cannot release a volume that its successor is still writing. Verification runs after the last write,
and not pack by pack, so that it also sees what a failover in between did. It reads from the primary; the mirror's copy
rests on P1. The first version kept each pack's checksum in memory, which would be 800 MiB for 16 TiB. It now keeps one XOR for each GiB.

## Speed

[The method](runs-backups.md) has the figures. All were taken at a load of 40 to 90 on 32 cores, and creates
reached 55 to 106% of the slower of disk and store, against a target of 80%. These attempts, three runs each, found no gain
that was worth a change:

| Attempt | MiB/s |
|---|---|
| Directory on tmpfs, 16 threads | 519 to 540 |
| 8 threads | 569 to 649. Not adopted: a distant store needs more transfers in flight |
| 32 threads | 432 to 489 |
| glibc's trim and mmap thresholds raised, on the guess that page faults dominate | 530 to 557 |
| fio over NBD on the same snapshot | 689 to 784 |
| S3 on tmpfs, 16 / 32 threads | 248 to 355 / 221 to 315 |
| curl, with an unsigned / a signed payload, on the guess that MinIO's hashing explains the gap | 362 to 457 / 410 to 498 |

The client's profile with S3 is 36% SHA-256 (once for the object and once for the signature), 34% kernel, 16% zstd and
11% libc. An unsigned payload would save half of the first, but damage in transit would then be found only at a restore.

## Checks beyond the test suite

A random test made 62 incrementals of a plain and a segmented volume between writes, trims, reverts, moves, and kills of
a member before or during the backup, and deleted backups and snapshots at random. Every restore equalled its snapshot.

Under `dev up --netns`, the commands reach no S3 server outside the cluster.
