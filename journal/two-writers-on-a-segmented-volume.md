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

## Cost and limits

The first write waits for one round trip and flush in every segment, and for 1 s more if one of them has a single live copy. That
segment's claim stays queued, and is reported as a waiting request. Until it completes, the earlier client can have a write to that
one segment acknowledged, unless it has noticed its end in another. An agent notices within 8 s while it reaches the controller. Two
clients that begin to write at the same moment can end each other.

## Tests

`test_first_write_to_any_segment_supersedes_the_writer_of_all` and `test_first_write_does_not_wait_for_a_degraded_segment` in
`test_segment_writers.py`.
