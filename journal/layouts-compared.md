# Volume layouts side by side

The question was whether standbys, segments or both should be the default answer to long stalls.
`sim/region/compare_policies.py layouts` runs the production scheduler on 600 servers and 140,000 fully written
volumes, 92% provisioned, a fifth of them with a writer. With segments, every volume over 64 GiB has segments of
that size; the table calls those volumes large. Each cell is one run with one seed, and segments change which
volumes a failure hits, so small differences mean nothing.

| | One pair | With standbys | Segments | Both |
|---|---|---|---|---|
| Space of standbys | 0 | 107 TB | 0 | 105 TB |
| **One server**: stall p99, pooled failures | 57 s (30) | 7.6 s (100) | 57 s (30) | 8.3 s (1) |
| Exposure, pair-seconds | 8,100 | 7,000 | 7,800 | 6,500 |
| Cutovers | 383 | 383 | 435 | 435 |
| **A peer of it 20 s later**: stall p99 / longest | 70 / 90 s | 7.2 / 7.9 s | 53 / 63 s | 8.5 / 9.7 s |
| Exposure | 15,300 | 13,300 | 16,200 | 13,500 |
| Cutovers | 812 | 812 | 887 | 887 |
| Volumes that lose both copies of some range | 1 | 1 | 1 | 1 |
| **A rack of 20**: stall p99 / longest | 98 / 442 s | 16 / 21 s | 99 / 158 s | 18 / 26 s |
| Mean stall of large volumes | 167 s | 0.4 s | 86 s | 0.5 s |
| Exposure | 890,000 | 800,000 | 860,000 | 780,000 |
| Cutovers | 9,486 | 9,487 | 9,216 | 9,216 |
| Volumes that lose both copies of some range | 0 | 0 | 0 | 0 |
| **30% of the zone, for 600 s**: stall p99 | 420 s | 177 s | 421 s | 178 s |
| Writers stalled over 30 s | 55% | 35% | 54% | 36% |
| Exposure | 23.2 million | 23.0 million | 23.2 million | 22.9 million |
| Cutovers | 26,600 | 25,800 | 25,700 | 25,700 |
| Lose both copies of some range: all / large volumes | 8.6% / 7.8% | 8.6% / 7.8% | 9.0% / 18% | 9.0% / 18% |

The model has no controller. Each cutover is one etcd transaction, so their count stands for its load. Except in the
pooled runs, a stall counts from the volume's first write after the failure, so it can be under 1 s.

Standbys cut the p99 by a factor of 2.4 to 10. Segments alone leave it about where it was, because one segment takes a
minute to copy. They shorten only the longest stalls, and more than double the share of large volumes that lose a range.
So standbys are the default, and segments are for volumes that need the space or the throughput of several servers.

## One large volume

`compare_policies.py segments` has one busy volume among 100 servers, with a budget of 100%, and 100 failures of its servers.

| Size, in segments of 64 GiB | Longest stall with reserved standbys | Without standbys | 1.5 s + 1.25 x floor |
|---|---|---|---|
| 64 GiB | 1.01 s | 68.4 s | 82.4 s |
| 1 TiB | 1.02 s | 68.4 s | 82.4 s |
| 16 TiB | 1.10 s | 68.4 s | 82.4 s |

The floor counts whole segments, since each has one source. If 16 TiB could be divided evenly over all links of 32
servers, the floor would be 34 s and the limit 44 s, which segments of 64 GiB miss.

Segments of 16 GiB, the smallest that 16 TiB allows, have a median of 51.5 s. But 32% of the failures still take 68.4 s, four
segments on one link, which exceeds their limit of 62.1 s and their forecast. So only reserved standbys shorten this stall much.

At first, 3 of 10 failures exceeded the limit for the 16 TiB volume, with up to 136 s, the time of two segments on one
link. A repeated pair of servers counted no more than one further replica on a server. It now counts as 32.

With the reserved standbys of 16 TiB, 414 of the other creates were refused (427 in an earlier run). That was a bug. The zone had
243.4 TiB, of which 220.3 were provisioned and 14.6 were the recovery reserve, but placement counted 228.8 as provisioned.

A node's growth settles its oldest reservations, because a report does not name new members. In a burst of creates, the new
members' growth settled the reservations of the standbys, which were older, and left their own in place. The start of each standby's
copy then reserved its space again. Further creates passed that surplus of 8.5 TiB on to the newest reservations, so it did not expire.

Reports do name standbys, so growth no longer settles their reservations. No create is refused now, and the two sums agree.

## How a segmented volume changes

Servers and the copy path know only pairs. The controller keeps one record for each, and **the record of segment 0 is
the only commit point** of a call. A reconciler copies each change to the other records, and a new leader resumes it, so
a crash leaves a call either without effect or certain to complete. The next change waits until the last one has reached
every record. Only segment 0 has the labels.

- **Create** commits segment 0 with the members of all the others.
- **Resize** first records a pending size. The members of the last segment, even a full one, and of each new one reserve their space, and
  a second commit then sets the size. If one of them cannot, all reservations are released. A segment that was added
  keeps one block, for the next resize.
- **Detach** succeeds once every segment is fenced, and the next attach waits for that.
- **After a loss of etcd,** each pair is rebuilt from its members, and the volume takes the latest change that any
  segment reports. It stays in doubt until every segment is confirmed. A missing segment is unavailable, and is never
  replaced by a blank one.

The client splits a request at segment boundaries and completes it when every part has completed. Each segment has its
own queue, so one that stalls holds up no other.
