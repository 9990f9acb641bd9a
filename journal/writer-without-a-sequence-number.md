# A writer without a sequence number

## The problem

After a power loss with one member dead, two volumes needed an operator although their writer ran:

- A blank segment. The server ignored a client whose `acknowledged_sequence` was 0.
- An idle volume. The agent sent nothing to an unavailable volume, because a probe would count as a stall.

The second needed only an `Open` without a request.

## Why 0 could not simply be accepted

0 meant either that the volume is blank, or that the client has had no reply yet. Working that out showed a fault in the existing rule: a client that had read at sequence 5,
and took its writer number after another had written 6, verified a disk image from 5 until its first write was answered. `succession.pml` missed it because its clients never read.

| Option | Result |
|---|---|
| Require the client's writer number on the disk | Needs no new field, because the number follows all earlier writes in the log. But an image can hold the number of a claim that never completed, and that number is used again |
| Send the committed sequence number with the offer | Exact. The offer must wait until the earlier session's writes are committed, which the first write did anyway |

The second is the rule. The first remains for clients of 0.4.0, which ignore the new field.

## What remains

A client that has never written has no number, and is no witness even of a blank volume. An attachment's first writer needs no controller, so nobody but the two members can know that another client has written.
Taking a number at the attach would let a reader supersede a writer.
