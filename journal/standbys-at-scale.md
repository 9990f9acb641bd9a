# A standby for each of a million volumes

## The problem

A zone was limited to 131,072 standbys, because several turns of placement's event loop visited all of them. And when a domain was lost, its standbys were replaced
after 60 s, in the members' domains and in the space that writers needed.

## Slices

| Turn that grew with the standbys | Now |
|---|---|
| The complete planning pass | It covers the sources of one slice, of about 20,000 standbys |
| The ledger's search for dropped grants, also in the writers' passes | It passes over sources that have only standbys of other slices |
| The status, which listed all ready tasks | Standbys are in lists of their own |
| The search for the largest volume | It is part of the sweep over the nodes |
| A blocked writer polled after 16 µs for each task, which is 22 s with 1.4 million standbys | Standbys do not count for that |

| Option | Why not |
|---|---|
| Take a current standby out of the queue, and keep its grant | Writers must be able to take that bandwidth, so a storm would put all of them back |
| Let each slice use what the others leave | The first slice would fill its large standbys with the whole share, while current ones elsewhere fall behind |

So each slice has an equal part of the standbys' bandwidth: a standby is charged once for each slice. Below 20,000 standbys there is one slice, and nothing changes.

In the region model at 6,000 servers and 1.4 million volumes, placement had started 808,154 standbys when the warm-up of 170 s ended, because the sweep over the nodes is paced.
During the loss of a server it used 0.55 cores. Its longest turn of the whole run took 0.13 s of processor time, which was not traced. The hash tables of the tasks still grow in one step.

With many volumes waiting for space, the search for a server to clear sorted the replicas of up to 1,024 servers in one turn. It now stops after 20,000 replicas.

## The hold-down

The existing test for a correlated failure counts servers that degraded volumes miss. It ends as soon as the standbys are promoted, and a new leader never sees it. The hold-down
therefore counts silent servers: three, and 1% of the zone, within a minute. To a new leader, all silent servers have just failed, so a zone that keeps that many dead servers
registered starts no standby for 15 minutes after each election.

A copy that needs only a delta is not held down. In the model, a domain of a zone with 90 GiB returns after 400 s, and all standbys are back for less than 1 GiB.

## Standbys in a member's domain

After a zone is labeled, two thirds of the standbys are in a member's domain. Replacing them all at once would leave those volumes without a current standby for hours, so a source replaces
one only while fewer than four of its standbys are being filled.

## Details and rare cases

- **Space, slow servers and the hold-down.** A standby starts only on a disk that has 1 MiB unprovisioned, and stays if members then provision that. A re-mirror can promote a standby
  [without room for its size](../docs/operating/space.md#overcommitted-disks).
  A server that its peers find slow keeps its standbys, and its former members become standbys too. Those that lag by more than a second of writes are replaced once the verdict is 20 s old.
  A standby whose server is silent is replaced after 60 s. If three servers, and at least 1% of the zone, fall silent within a minute, they will probably return with their standbys.
  No new standby then starts until they return, or until 15 minutes have passed and no writer waits. `recovery status` shows this hold-down.
