# Proofs that overlap with their requests

## Problem

A database waits for single writes. Each made two serial round trips to the mirror: the [confirmation](reads-without-clocks.md), and then the write itself.
A read waited for one. When the event loops sleep, as they do at a region's real load, every hop costs a wakeup. The target was 0.7 times the latency of 0.4.0 for both.

## Options for a write

The rule to keep is that no member logs a write that was issued after its fence was reported.

| Option | Verdict |
|---|---|
| The primary logs at once, and the confirmation travels with the write | Unsafe. A paused primary logs a fenced client's write, and a rejoin applies it (`LOG_BEFORE_ANSWER`) |
| The client asks the mirror, which then confirms to the primary | Saves one hop of six. Not built |
| The client sends the data to both members | Doubles the host's traffic, and needs another way to order writes. Not built |
| **The mirror logs first, and confirms before it flushes** | Chosen. The mirror makes the same checks for a write as for a confirmation, so it needed no change and no new message |

An earlier entry rejected the last one because a lone primary no longer has every write. The model showed what that takes, and each rule has a variant that fails:

- The primary remembers the ranges that it has forwarded, until it logs them or pairs again. Other writers' reads of them wait (`READ_FORWARDED_WRITE`).
  Simply treating it like a promoted mirror would be safe too, but would stop all reads of a restarted agent.
- It keeps the writer's id meanwhile, because a restart loses the ranges (`FORGET_FORWARDING_WRITER`). No stored flag is new.
- A forwarded write's sequence number ends with its pairing (`KEEP_FORWARDED_SEQUENCE`). Otherwise another write's commit would acknowledge it.

The witnesses need no change, because they speak only of acknowledged writes, and a crash of the primary could already leave the mirror ahead.

Reading the credits' code found two things that no model has. The primary must not return credit or free rows between forwarding and logging, so it serves its own
requests after the forwarded writes, as the mirror does. And a repair that needs a write could starve, so a member with an inherited mark forwards nothing.

**The price.** A write that is sent to a mirror which has died unnoticed used to wait for its confirmation, and so was nowhere. It may now be on the mirror. If its writer
also exits, the next writer's reads of those blocks wait for the rejoin or the cutover, and all its reads do if the primary restarts too. No protocol with one round trip can avoid the first.

## Options for a read

The client sends the read to the primary and a check to the mirror. The variants that fail are a mirror's answer from before the read began (`REUSE_MIRROR_ANSWER`), an answer of
an unpaired mirror (`ANSWER_UNPAIRED`), and an unpaired primary that leaves the proof to its client (`DELEGATE_UNPAIRED`). The last is the easiest to miss: the primary has sealed and moved on, and
its old mirror has heard nothing.

A client that lies about the check can read from a primary that has not heard of its fence. That primary has no write from after the fence.

The first read after a mirror goes silent waits 5 ms longer than before. The mirror is then left out for 0.5 s.

## Results

`python3 -m bench.commit_latency`, on an otherwise idle virtual machine with 32 cores: one volume of 256 MiB with a standby, wire encryption, polling off, 4 KiB through fio and NBD.
Cells are medians (ranges) of three alternating runs. "Before" is this commit with both changes off. Wakeups and processor time are those of the agent and all servers.

| tmpfs | 0.4.0 | Before | Only forwarding | Both | Both, of 0.4.0 |
|---|---|---|---|---|---|
| Write at depth 1, us | 726 (689-783) | 706 (654-744) | 596 (547-631) | 561 (553-601) | **0.77** |
| ... wakeups; processor time, us | 7.4; 816 | 6.4; 633 | 4.8; 551 | 4.8; 530 | |
| Read at depth 1, us | 352 (349-413) | 373 (356-397) | 366 (340-398) | 329 (304-363) | **0.93** |
| ... wakeups; processor time, us | 4.0; 305 | 3.9; 321 | 3.9; 315 | 4.0; 334 | |
| Write at depth 4, us | 822 (815-875) | 950 (914-1,110) | | 752 (702-758) | 0.91 |
| Read at depth 4, us | 507 (506-696) | 490 (490-579) | | 455 (443-504) | 0.90 |
| Write at depth 32, us | 1,584 (1,490-2,407) | 1,610 (1,471-1,648) | | 1,403 (1,271-1,424) | 0.89 |
| Read at depth 32, us | 776 (733-943) | 769 (765-860) | | 806 (731-831) | 1.04 |
| pgbench, 1 client, commits/s | 598 (562-662) | 586 (563-605) | | 637 (595-640) | 1.07 |
| ... p99, ms | 7.6 (7.1-9.9) | 9.2 (8.6-10.0) | | 9.4 (9.2-9.6) | |
| pgbench, 4 clients, commits/s | 1,418 (1,315-1,458) | 1,320 (878-1,498) | | 1,543 (1,468-1,554) | 1.09 |
| ... p99, ms | 17.4 (16.9-19.1) | 17.4 (15.8-33.0) | | 14.7 (13.8-15.9) | |

| Other settings | 0.4.0 | Both |
|---|---|---|
| tmpfs with polling: write; read at depth 1, us | 268 (260-386); 178 (177-555) | 267 (257-292); 148 (146-153) |
| One disk for all servers: write; read at depth 1, us | 1,173 (1,157-1,270); 422 (403-422) | 1,106 (1,073-1,225); 376 (370-379) |
| ... wakeups of a write | 13.0 | 15.6 |
| ... pgbench, 1 client: commits/s; p99, ms | 458 (425-505); 16.3 | 473 (459-490); 14.9 |
| ... pgbench, 4 clients: commits/s; p99, ms | 1,143 (1,015-1,174); 22 (21-26) | 948 (330-1,094); 30 (23-103) |

**Both targets are missed.** The gains of reads at depth 1 on tmpfs, and of pgbench with one client, are within the noise. pgbench ran its `simple-update` script for 3 s on ext4, through nbdfuse and a loop device.

The last row may be a loss. A repetition on a machine with a load average above 100 gave 267 (263-307) commits a second for 0.4.0, 258 (239-271) before these changes and 274 (259-280) with them. The p99 was 94 (90-106),
99 (96-127) and 116 (108-120) ms. The members' flushes now begin one hop apart, so one disk that serves both may merge fewer of them. A later series on an idle machine [showed no loss](runs-0.5.0.md#single-requests). Separate disks were not measured.

**What is left.** In one profile of the agent and the servers on the loaded machine, the kernel took 60% of a write and 67% of a read. Sleeping and waking (`schedule`) took 20 and 27%, sends 14 and 16%, and Bulkhead's own code 21 and 14%.
Each remaining wakeup delivers a message that the protocol needs. Sending a read before its check, and a confirmation together with the flush's answer on fast disks, [were tried later](missed-speed-targets.md#single-requests).

**What was added since 0.4.0.** The expected 1.1 times did not show at depth 1: writes were at 0.97 and reads at 1.06, both within the noise. An overwrite sends no request for credit.
Without the standby, "before" took 626 (588-690) and 342 (331-409) us, so a stream costs a write up to a tenth. Writes at depth 4 were 1.16 times as slow, which was not traced.

**Proving only at depth 1** gave 317 (285-328) us there, and 553 (551-602) at depth 4 against 455. The limit therefore stays at four requests in flight.

## Wrong guesses

- The study's bound for reads, 0.67, came from removing the proof. Asking in parallel removes no message and no wakeup, and moves a send and a receive to the agent's thread, where they are still serial.
- The first model of the write had one write, which could not be both the one that records the writer and a fenced one. `LOG_BEFORE_ANSWER` passed until the writer could be recorded without a write.

## Found on the way

One of 3,420 simulator seeds ended in `gray_stall`, without any forwarded write before the stall. A new pair's first write waited for the writer's record and then for a pin credit, about 2 s each on a
slow disk. The primary counted neither answer as progress, took the mirror for stalled after 3 s, and had it replaced again and again. Each answer that follows a flush now counts.

## Details and rare cases

- The mirror logs them unless it knows of a fence, and confirms before it flushes. The primary then logs them too, so a write takes one
  round trip. If the pairing ends first, the primary sequences them again after the rejoin or the cutover.
- The primary leaves a proof to the client only while it is in that pairing itself.

- **Forwarded writes.** From feature level 4, the primary **forwards** up to 32 writes and 256 KiB ahead of the mirror's confirmation, so a write takes one round trip. Trims and the first
  write to a chunk that a snapshot shares wait for the confirmation instead.

**The three proofs of a read.**

| Proof | When it is used | Cost |
|---|---|---|
| The mirror's **confirmation** of the epoch and the attachment | While the pair is in sync | One round trip during the disk read, which concurrent reads share |
| The mirror's answer to the client itself | From feature level 4, with at most four requests in flight, for one read of up to 128 KiB at a time | None, because the client asks both members at once |
| A lease from the controller | By a lone primary, and after 50 ms without the mirror's answer | A node gets at most 150 a second, each for all its waiting reads |

If the mirror refuses the client, or is 5 ms later than the primary, the client sends the read again for the primary to prove.

## A tester's find

Only a pairing cleared the ranges of forwarded writes. After a cutover whose new mirror died before it paired, or a promotion of the former primary, reads of those blocks waited for a new pair although
the write was settled. Both now clear the ranges. The tester's two probes failed before that, and became tests in `ForwardedWriteTest`.

## The control of `link-cut`

That scenario drops large packets just before its cut, which used to leave writes on the primary alone for a catch-up. A small write is now logged nowhere if the mirror never receives it, so the control with a faulty
catch-up passed the scenario. For a time the control also injected `log_write_under_lease`, and the scenario itself reached a catch-up only by chance.
Sixteen writers now write 260 KiB at the mark, which the primary logs before the mirror has them. The control again injects only the faulty catch-up, and found 14 volumes with different replicas.

## The check of a client's proof

`superseded_read` watches the servers' answers, so it passed a client that accepts an unproven reply. `unproven_read` watches the client: its host must have received a whole proof between a read's start and its completion.
That needs no failover, so `skip_mirror_proof` fails it in the first seed. It compares times and not requests, so another read's proof can hide one case, but not a run's.
