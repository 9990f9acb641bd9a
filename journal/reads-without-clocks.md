# Reads without clocks

## Problem

A primary answered reads while its lease had not expired on `CLOCK_BOOTTIME`. That clock stands still in a paused
virtual machine. To see it on real processes, we stopped a primary, cut it off from all but its agent, let the
volume fail over, forced a detach, and resumed it with a preloaded `clock_gettime` that hid the pause. The fenced
host read data. With the present default it gets `EPERM`.

## What each proof shows

| Option | What it misses |
|---|---|
| Another local clock | The hypervisor stops them all, or steps the wall clock some time after the resume |
| What the client knows: one fresh proof for each session, then its own acknowledged sequence | Enough for the current writer, and free. But a fenced host cannot know of later writes, and reads old data |
| The lease, measured on the client's clock too | An agent and a server that are paused together. That is when an operator forces a detach |
| The mirror's confirmation, and the lease for a lone primary | A resumed primary loses its link, becomes lone and trusts the old lease. One that was lone already does too |
| **An answer to a message sent after the read began** | Nothing. Chosen |

Only the last was built. The others were rejected by these counterexamples.

The old confirmation was requested after the data had been read. That order is unnecessary. If the mirror is
still paired in this epoch at some moment after the read began, no write was acknowledged elsewhere before
then, so the primary held every write that the read must return. The request can therefore overlap with the disk
read, as with Raft's read index. One request covers a loop iteration's reads, and one is outstanding at a time.

A lone primary asks the controller, whose answer follows a write to etcd. Renewals are batched for 200 ms, which
would be the latency of each read, so a heartbeat can ask for a prompt answer. A node has one such request
outstanding, and the leader spaces its checks by 4 ms plus 20 µs for each node. A primary whose mirror is 50 ms late
asks too. Otherwise a mirror with a hung disk would stop reads, which it never did before.

At first writes still used the lease before they were logged. We reasoned that the mirror refuses a fenced host's
write, and that it is settled before the next host reads. Both hold, but one simulator seed in 240,000 showed the
price: a write that was *issued* after the fence had been reported was logged by a resumed primary, and the rejoin
applied it. The options were:

| Option | Verdict |
|---|---|
| Discard such writes at the rejoin | Not enough: if the member that knows of the fence is lost, the write stays |
| Compare the client's clock with the server's | Fails when both are paused together |
| Send the write to the mirror first, and log it on the mirror's receipt, before its flush | Costs no latency, but the mirror is then usually ahead, and a lone primary no longer has every write. [Built later](overlapped-proofs.md) |
| **Wait for a confirmation, as a read does** | Chosen. It costs one round trip, which concurrent requests share |

## Cost

`PYTHONPATH=tests python3 -m bench.read_proof --seconds 2 --repeat-count 5`: random 4 KiB reads of one volume through the
client library, on loopback. The modes alternate. The machine had 32 cores and a load average of 34, so only the
last column, the servers' TCP segments, is precise. Each cell is the median and the range.

| Queue depth | Proof | Reads/s | p50, µs | p99, µs | Segments per read |
|---|---|---|---|---|---|
| 1 | message | 4,765 (3,576-9,839) | 168 (86-200) | 1,008 (376-2,112) | 2.91 (2.89-2.93) |
| 1 | lease | 6,529 (5,557-10,367) | 124 (80-132) | 624 (312-1,056) | 0.98 (0.96-0.98) |
| 32 | message | 51,718 (40,392-64,525) | 544 (464-624) | 2,304 (992-4,864) | 0.22 (0.22-0.23) |
| 32 | lease | 49,905 (40,561-55,281) | 528 (496-640) | 3,392 (1,824-4,864) | 0.09 (0.09-0.1) |

At depth 1 a read costs two more messages, and about a quarter of the rate here. At depth 32 about 15 reads share a
confirmation, and the difference is within the noise. A lone primary took 5.2 to 7.1 ms for each 4 KiB read at depth 1
through NBD, which is the limit of 150 heartbeats a second. That is the real price. We accept it because the
volume's writes wait anyway, and `trust_lease_clock` removes it on physical machines.

## Reads of a degraded volume without a controller

Take a primary that hears only its client. Either its mirror is dead and the controllers hang, or it is cut off,
and the controller has promoted the mirror, fenced the client and let another host write. The primary and the client
see the same messages in both, and an answer is wrong in the second. Serving would need either fences that wait for
that primary for ever, also when it is dead, or another witness. etcd could be one, but then every server would be
its client. So these reads wait.
