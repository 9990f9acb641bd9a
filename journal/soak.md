# What grew in the soak

`soak` runs random faults on the `small` size and never restarts half of the faulty zone's processes.
Its first run, cut off after 70 minutes, was not flat: `placement` grew from 3.2 to 19.3 MiB, the
controller from 3.3 to 7.3, and seven servers together from 60 to 96. There were five causes, each
hidden by the one before. None was a lost pointer, so LeakSanitizer could not see them. They were found
by walking glibc's heap through `/proc/PID/mem` every 90 s and counting used and free chunks by size.

## Causes

**A listener's TLS sessions.** A peer that restarts never resumes its session, which takes 11 KiB, and
the cache held 8,192. A listener now keeps one for each peer ([transport-security.md](transport-security.md)).

**A link's TLS sessions.** So that both ports of a peer share a session, links stored it under the peer's
node id. A new disk has a new id, and the soak loses 135 disks an hour. In 18 minutes one server's count
of 32-byte chunks, mostly parts of certificates, rose from 6,578 to 8,836. The key is now the peer's
replication address: the count stayed between 6,470 and 6,900, and the seven servers at 49 to 55 MiB
for 90 minutes.

**Fragmentation by `aligned_alloc`.** With both fixed, `placement` was flat for 25 minutes and then grew
again:

| Minute | Private, MiB | Used heap, MiB | Free heap, MiB | Of that, in chunks of 64 to 128 KiB |
|---|---|---|---|---|
| 20 | 3.2 | 3.5 | 0.1 | 0 |
| 34 | 4.5 | 3.5 | 2.0 | 1.6 |
| 66 | 6.4 | 3.6 | 4.0 | 3.2 |

For an aligned 64 KiB buffer, glibc 2.36 looks for a free chunk of 68 KiB and gives the padding back.
Once small allocations occupy the padding, the freed buffer is too small for the next one. A receive
buffer is replaced when a read exceeds 16 KiB; the onset fits the moment when etcd's list of node
records, which includes replaced disks, reached that size, but this was not confirmed.

| Option | Verdict |
|---|---|
| `malloc_trim` on a timer | Not tried: the heap would still grow, and only its resident part shrink |
| `mmap` for every buffer | Not tried: a system call and page faults for each miss of the pool |
| `malloc` with 4 KiB of padding that stays in the chunk | **Kept.** Allocating 128 freed buffers again grew the heap by 8 MiB before, and by less than 1 MiB now |

With the same seed, the heap of `placement` was 6.5 MiB at minute 40 before the change and 4.0 MiB after
it, constant since minute 26. Its private memory still went from 3.4 to 4.5 MiB by minute 45, where that
run ended.

**First touches of the receive buffers.** The kernel takes the 32 buffers of a loop in turn, so a large
reply every 5 s makes each of them resident up to that reply's size. The reply was the list of node
records, which grows with each replaced disk. A variant of the soak in which every round loses a disk
shows an hour's growth in 10 minutes. `/proc/PID/pagemap` gave the resident pages of each heap chunk:

| `placement` after 1 and 118 lost disks, KiB | Private | Of that, in receive buffers |
|---|---|---|
| Before | 2,988; 4,384 | 132; 1,044 |
| After | 2,852; 3,356 | 128; 232 |

| Option | Verdict |
|---|---|
| Touch all buffers at the start | Not tried: flat, but 4 MiB more for an idle server, which has 2 MiB to spare |
| Provide fewer buffers while traffic is low | Not tried: a burst would read past them with a system call each |
| `MADV_DONTNEED` from a timer | Rejected: the kernel may already have filled a buffer whose completion is unread |
| `MADV_DONTNEED` when a buffer is provided again, if its last use was 100 ms ago or more | **Kept.** A loop with over 320 reads a second never calls it, and nor does a 4 KiB write |

It costs a busy server nothing measurable. In three alternating runs on tmpfs through NBD, a 4 KiB write
at depth 1 took 104 to 121 us before and 101 to 121 after, and 8 x 32 gave 204,000 to 213,000 IOPS
before and 200,000 to 218,000 after.

**The JSON tree of that list.** The rest of the growth was the heap's high-water mark. Decoding took
1,340 bytes for an entry of 292. Each entry now leaves the tree as soon as it is parsed, which takes 264
bytes and the same time (2.3 to 3.5 us against 2.6 to 3.1, three alternating runs on a busy machine).

With all of this, two runs of 90 minutes passed. The memory of `placement` grew by 6.2% an hour without
the change to the decoder and by 3.8% with it, and the controller's by 4.8% and 3.4%.

## API latency

P5 failed at 492 ms while other tests held the load average at 155. A second soak at the same time, with
the control plane at niceness -12, had 18 ms and no call over 151 ms. So the cause was the machine.

## Wrong guesses

- State of a leadership term or of a connection. Pausing the leaders in turn, pausing etcd's members,
  and restarting all servers, each for 100 s without a gap, levelled off within 0.2 MiB.
- Fragmentation was the first guess, and was dropped when 20 minutes of `placement` were flat. A short
  trial proves little: the cause began in minute 25.

## What grows and then stops

- `api` grows from 25 to 35 MiB in 20 minutes. The scenario's callers have no certificate and do not
  resume, so they fill the cache of 8,192 sessions.
- The controllers and etcd of zones with creates and deletes grow for the hour that a tombstone is kept.
  etcd's files grow for 10 minutes more, probably because dropping tombstones adds revisions until the
  next compaction.

## What still grows

The record of a replaced disk stays in etcd and in the controller's table. Erasing it was rejected. It
holds the disk's mark, without which a rollback goes unnoticed if the disk returns. And a node with
a higher incarnation than etcd knows is the sign that etcd has lost changes, so one forgotten disk would
start a rebuild of the zone. The soak loses 135 disks an hour, and a real zone far fewer in a year.

Such records had also counted as nodes. That raised the number of slow nodes up to which a zone is
evacuated rather than taken as overloaded. They no longer count.

## The history of events

**Found by** the soak, in which the faulty zone's controller grew by 62% an hour. The history of events was only suspected.

**Cause.** A second run with the same seed walked the controller's heap every 280 s. Only the chunks of 80 bytes, which is the size of an event, kept growing: there were
3,124, 5,281, 7,587 and 10,131 after 2,508, 4,551, 6,951 and 9,450 logged events. A standby had none. The history holds 524,288 events, which the soak would reach after 16 hours.

**Fix.** The product is right, and `event_log_test.cc` shows the bound. The check was wrong to expect a flat curve, so it now subtracts 96 bytes for each event that the controller is known
to have held. Everything else, including the slack of the history's vectors, still counts against the 25%. That second run grew by 53% an hour, and by 9% after the subtraction.

**Test.** `test_history_counts_only_the_events_until_the_controller_last_led`.

## Two faults of the check

- It judged etcd's files from minute 62 and found 33 and 35% an hour in two runs, both constant from
  minute 72. That check now starts there, and the soak takes 90 minutes instead of 80, which keeps its
  18 minutes.
- It compared the minimums of two periods. A process that resumes from a pause has lost its connections
  for a moment, so the minimum of `placement`'s descriptors was one sample of 8 to 16, beside a usual 24.
  Two runs had 10 and then 12, which is 25.6% an hour. The check now compares the means of the lowest
  quarters, and still divides by the minimum, so the same leak gives the same figure. Those runs then
  give 11% and 9%.

## The runs of version 0.2.0

Each run had 24 servers for 90 minutes. They shared six cores of a 32-core AMD EPYC, whose other cores
ran other tests. All zones had the same priority (`healthy_zone_niceness` was 0).

| Seed | Commit | Rounds of faults | Disks lost |
|---|---|---|---|
| 1 | d6a60a5 | 1,322 | 225 |
| 2 | ec2f395 | 1,375 | 218 |

The record of a replaced disk is never erased, because the disk may return. With over 200 of them, the
faulty zone's controller ends at 4.0 MiB and its `placement` at 3.6 MiB.

The write p99 of volumes that no fault touches is 7 ms in the quiet period of seed 1, and 21 ms under
faults. All servers share the six cores with the restarts and copies.
