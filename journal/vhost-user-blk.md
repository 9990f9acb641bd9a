# vhost-user-blk

## The problem

Through NBD, a crash of the agent gives `EIO` to a guest of libvirt 9.0, a resize needs four monitor commands, and stalled writes hold up the
reads behind them in the stream. vhost-user-blk has none of these faults, but it gives a guest's queues and memory to a process that serves
every tenant of the host.

## Library or own code

Debian has only DPDK's `librte_vhost`. It starts threads of its own, pins the caller to a core, and cannot pass its connections to another
process. `qemu-storage-daemon` in front of the NBD socket does not track requests in flight: after a restart with a stalled write and later
completed reads, the write never completes. So the protocol is written here from the specification.

## Decisions

**The available index is computed, not taken from the client.** After a disconnection QEMU offers the used index as the base, which is wrong
whenever requests completed out of order. Each request that was taken is either answered or marked in the in-flight table, so their sum is right.

**The used ring lists the requests in flight too.** QEMU keeps the in-flight table across a reconnection, but not across a migration, and it
does migrate a guest whose disk is disconnected. An operator who evacuates a host with a dead agent would get a destination that repeats answered
requests from freed descriptors and drops the stalled one. I first only documented that. Reordering the available ring would fix it, but the device must not
write there. The used ring's next entries belong to the device, the driver has always read their old content, and they migrate with the guest. So each
taken request is written there, and an answer swaps its entry to the front.

My first list marked each entry, and was wrong for a few instructions of every answer. A test that single-steps a child process and recovers from
each intermediate state shows that. Now the ring's event index gives the list's length, and the moving head is first stored in the front entry's size, so every
state recovers. The list could then replace the table. The table stays the authority, because it is the protocol's own mechanism and does not rely on how drivers treat the used ring.

**An upgrade replays messages.** The connection keeps the latest message of each kind with its descriptors, and the next process handles them
again. A saved structure of the device would have needed a second parser, and its own checks.
Closing the connection and letting QEMU reconnect would have been less code, but pauses the guest for a second.

**SIGBUS is handled, and seals are not required.** `F_SEAL_SHRINK` would exclude files in hugetlbfs and tmpfs, and a sealed file of huge pages
still faults when the pool is empty. The handler maps a private page over the fault and sets a flag, which every copy checks afterwards. The request
then stays unanswered, so nothing that was read from the replacement page is written to the volume.

**A bad chain stops its queue, and does not close the connection.** QEMU would reconnect every second and present the same chain.

**Interrupts go through io_uring.** The client shares the eventfd's flags and counter, so it can make a plain `write` block the thread.

**No memory slots.** With them, QEMU 7.2 changes a region in two messages, between which requests have no memory. The price is a limit of 8 regions,
and that libblkio, which requires the feature, cannot connect. Memory hot plug does not need them: under a verifying load, QEMU 7.2 and 10.0 each added seven DIMMs,
refused the eighth with a clear error, and removed one.

**No flush feature.** Every answered write is durable, so the guest treats the disk as write-through and saves those requests.

## What I missed at first: releasing memory takes time

The first version unmapped a guest's memory on the event loop, and passed every test, because the test guests are small. On this virtual machine,
`munmap` takes 160 ms for each GiB that the agent has touched, and the last `close` of a memfd 250 ms more. The table has the longest write of another
volume on the same thread, after a client had read into 2 GiB, in three runs on a loaded machine.

| Event | On the event loop | On the cleanup thread |
|---|---|---|
| The client exits | 581, 693, 704 ms | 11, 14, 14 ms |
| The agent is upgraded | 219, 249, 260 ms | 59, 63, 67 ms |

For the upgrade, the old process drops its page tables before the pause, while it still serves. A crash still pays for them. Dropping them
periodically would bound that too, but a page then faults again, at 1.8 us against 4 to 8 us for a whole small request, so it was not built.

A first test for this passed a lingering TCP socket, whose `close` should block. It passed without the fix too, probably because io_uring's notifications
end that wait. The unit test now holds the cleanup thread and checks that nothing is released meanwhile.

## Two faults that a tester found

**A crash while the guest is paused.** QEMU 7.2 then reconnects without negotiating again, and waited for good for an acknowledgement that the agent sent only after a negotiation.
The message's flag alone decides now. I wanted to close such a connection, so that QEMU would negotiate and restore the channel for resizes. But it has also dropped its handlers for the socket,
so it never restarts the device after that close, or after a later crash, until the guest is paused and resumed. QEMU 10.0 recovers in every case. Only keeping the socket open through a crash could hide this.

**A migration's destination that has missed a resize.** It failed the guest's writes beyond the old size, and at the start of the queues it even announced that size, which shrinks the guest's disk.
Both now wait for a refresh of the config. Other requests do not, so a migration's pause is no longer.

## Results

`bench.front_ends --repeat-count 5 --seconds 1.5` on tmpfs, at a load average of about 65 on 32 cores, so only the comparison means anything. The cells are
medians and ranges of alternating runs. Both clients verify every block; the NBD one is libnbd with a thread of its own, which costs it a hop.

| Job | nbd, IOPS | nbd, agent's us | vhost-user-blk, IOPS | vhost-user-blk, agent's us |
|---|---|---|---|---|
| write-qd1 | 1,790 (1,510-2,466) | 142 (111-181) | 2,722 (2,268-2,875) | 85.8 (75.9-107) |
| read-qd1 | 3,552 (3,367-3,712) | 89.8 (75.1-92.8) | 4,668 (3,842-5,481) | 58.3 (51.1-78.1) |
| write-1x128 | 27,622 (24,886-30,767) | 15 (14.1-16) | 35,002 (33,922-42,451) | 10.3 (9.14-12.4) |
| read-1x128 | 36,610 (31,829-41,055) | 10.2 (8.44-12.4) | 73,150 (60,993-81,014) | 5.29 (5.14-6.34) |
| write-4x32 | 38,058 (33,560-43,025) | 23.3 (21.3-26) | 52,011 (50,361-63,475) | 16 (14.7-16.4) |
| read-4x32 | 73,536 (69,678-85,554) | 13.7 (12.5-15.4) | 99,063 (95,074-118,847) | 8.4 (7.35-8.69) |
| write-16k-4x32 | 15,787 (13,878-18,076) | 47.4 (45.2-57.6) | 17,639 (16,094-21,052) | 35.4 (31.4-40.6) |
| read-16k-4x32 | 42,488 (39,792-52,795) | 22.6 (20.9-25.1) | 52,752 (48,316-57,641) | 16.9 (14.1-18.9) |
| write-1m | 574 (505-629) | 848 (699-1,039) | 609 (542-648) | 778 (664-832) |
| read-1m | 910 (855-1,068) | 579 (499-733) | 994 (878-1,374) | 500 (427-562) |

In an earlier series of three runs at a load average of 90, three write jobs were 6 to 7% slower than through NBD, with overlapping ranges. The agent's
time for a request was lower in every job of both series.

A third series, of five runs at a load average of 65 to 105, had vhost-user-blk ahead in eight jobs, by 6 to 113%. It was 4% behind in write-qd1 and 2% in write-1m, within ranges of 20 to 50%.

Two tests were checked against a broken agent. Without the recovery of requests in flight, the guest hangs. Without logging a read's pages, the migration test
at first still passed. It fails since the guest runs with `init_on_alloc=0`, so that it does not dirty those pages itself, and checks data that it has cached.

With libvirt 9.0, a guest ran verifying fio on ext4 through an upgrade and two crashes of the agent, a snapshot, a stall of two minutes, a resize
and a live migration. It made 40,177 writes without an error, and e2fsck found no damage. A later run added a crash while the guest was paused, and migrations there and back
with the manual's `virsh` commands, in 27,385 writes. Those runs were by hand; the committed tests use QEMU directly.
