# Two clients of one attachment both kept writing to a segmented volume

## How it showed

A tester of the clients ran a second agent on a copy of the first one's state. Each wrote to another segment, and neither was
superseded. When the earlier writer then wrote to the later one's segment, the later one ended.

## Cause

The servers keep a writer number for each pair, and a client took a number only in the segments that it wrote to.

## Fix

Before its first write, a client claims every segment (`SegmentClaim`). The claim is a block status request that is marked as a
base read, which released servers already treat as a first write. Before it claims a segment that a resize has added, a client
checks the segments that it holds. Otherwise a superseded client would supersede its successor in the new segment.

| Option | Why not |
|---|---|
| Segment 0 or the controller decides | The other segments would still acknowledge the earlier client's writes, unless each write asked it. A first write would also depend on it |
| Wait for every claim without a timeout | After a crash of the agent, one degraded or lost segment would stop the writes to all others |
| Drop the claim of a segment that does not answer | The earlier client could go on writing there |

## The segment that did not answer

The first fix went on after 1 s without a segment's reply. A review of it showed that the earlier client then kept writing to that
segment, and that two clients which began at once each won some segments. Both could write until they had ended each other.

A round of claims now ends with a check. The client probes every segment, and writes only if it still holds the claimed ones, and
the primaries of the others know that no other running client has their number. A lone primary answers that probe, so a restarted
agent still writes beside a degraded segment. It is recognized by the lock id that
[the fix for superseded witnesses](superseded-writer-vouches-for-an-old-disk.md) added. Of two clients, the one that checks later sees the other's claims.

`segments.pml` found a fault in two drafts. The first accepted a segment whose queued claim had taken effect during the check, which
hid a rival that had meanwhile claimed a segment that was already probed. The second probed the claimed segments last, which does not
help if the rival's new segment is an unclaimed one. Now such a check is repeated.

To order simultaneous claims, each carries the time at which its client began, and a primary holds an earlier one for 5 s. A refusal was
rejected, because a clock that had stepped back would then end a rightful writer. Claiming segment 0 first was rejected, because
every first write would wait for that segment's second copy. The queued claim of a paused client can arrive after those 5 s, so the client
withdraws an old claim when it opens a new session, and verifies another segment first.

## Segments that were only claimed

A tester of the first fix found that a claim recorded the client's id like a write. After a crash of the agent and of a primary, reads of a
segment that nobody had written then waited for its second copy. The members now forget the id as soon as the claim has its number.

## Cost and limits

The first write takes two round trips and a flush in every segment. It waits for a segment without a live copy, and for the second
copy of a degraded one that may have another writer; [Segments](../docs/using/segments.md#one-writer) has the cases.

## Tests

`test_segment_writers.py`, and `segments.pml` with four controls.

## Clients that begin at once

If two clients begin at once, the one whose clock shows the later start prevails: a primary holds the other's claim for 5 s, in which that
client notices its end. That time begins again when the controller has recorded the succession. A claim that is older than 1 s is not sent in a new session until the client has checked an earlier one.
