# ublk

## The problem

A file system on the agent's host needed the kernel's NBD client or nbdfuse, and both return `EIO` when the agent crashes. With ublk's user recovery, the
kernel holds the requests and repeats them to the next process. Most decisions below come from reading `ublk_drv.c` of Linux 6.12, where a wrong order of
calls leaves a device that only a reboot removes. I avoided those orders, and did not reproduce each hang.

## Decisions

**An upgrade is a recovery.** The kernel ties a queue to one thread, so no descriptor can pass it on. The next process gets only the volume's unfinished writes, and puts them
behind the barrier. `spec/resending.pml` shows that a read can otherwise change after the client's exit. The price is that a read of a stalled write's own blocks then waits.

**Each device has its own io_uring, which signals an eventfd and stays open until the process exits.** The kernel aborts a queue when its fetches are cancelled. A request that is
on its way to a live thread at that moment is delivered after the abort, and the recovery waits for it for good.

| Option | Why not |
|---|---|
| The event loop's ring | It cancels and awaits its operations at the exit, and fetches cannot be cancelled that way |
| An own ring that the loop polls. This was my first plan | A poll of a ring makes the thread's exit cancel the fetches, before the kernel marks the thread as exiting |
| Closing the ring at the suspension, to shorten the pause | It cancels them while the thread is alive |

**Requests are copied with `pread` and `pwrite`.** The alternative is a buffer for each tag, or 512 MiB of address space for each device, outside the memory limits.

**One queue, and all fetches in one system call, before the mapping.** The kernel cannot recover a queue with only some of its fetches. After a crash between the mapping and the fetches, it would
refuse both a new recovery and a new mapping. A volume is served by one thread anyway.

**A depth of 512.** If every tag is in flight at the exit, Linux 6.12 notices only at a request's timeout of 30 s. A scheduler holds at most 256 requests, so with one that cannot happen. The agent cannot lower the
timeout itself: that write to sysfs freezes the queue, and would wait for the agent. I wrote a udev rule for it, and dropped it because so deep a queue is rare.

**No partition scan.** It reads the volume while it holds the device's lock, so an attach would wait for a stalled volume, and a crash then would block the recovery. The kernel skips the scan if the
fetches lack `CAP_SYS_ADMIN`, so the thread drops that capability for one system call. It also keeps the host from parsing a tenant's partition table.

**The agent never opens its own block device.** An exclusive open would tell exactly whether it is mounted. But the last close waits for writeback, and a killed process with such a thread never releases the
device. A detach reads `/sys` and `/proc` instead, which also finds processes that have the device open without claiming it.

**Random device numbers.** The kernel would give a detached volume's number to the next attach, and a stored path would then reach another volume. A symbolic link with a random name has 64 bits
against these 20, but it would be in the owner-only socket directory, and tools report the real path anyway. The kernel keeps ids of the agent and the attachment with the device. So no process serves another attachment's
device, and the next process removes one that a crash left in the middle of a detach.

**Privileges are a drop-in.** Recovery needs `CAP_SYS_ADMIN`, which a host with only guests should not grant.

## Memory pressure: a wrong guess

I took `PR_SET_IO_FLUSHER` for the whole answer. The first test found that the log's thread started before it was set. Then the test hung on a starved machine. It let every available page be dirty, the agent
copied them all, and its next allocation found the free memory at the kernel's minimum. An allocation with that flag never invokes the OOM killer, so the thread stayed in reclaim.

The agent now copies at most 4 MiB of a device's writes at once, instead of 136 MiB. The table counts buffered writes of a file in a guest of 768 MiB, in which the kernel keeps 15 MiB free above its minimum.

| Dirty ratio | File, and available memory | Without the limit | With it |
|---|---|---|---|
| 100% | 20 MiB, 8 MiB | 2 of 5 hung | 0 of 16 |
| 100% | 88 MiB, 48 MiB | 2 of 3 | 2 of 54, which I did not trace |
| 20%, the default | 20 MiB, 8 MiB | 0 of 6 | The committed test |
| 20%, with a process that takes the rest or is killed for it | 31 MiB, 146 MiB | | 0 of 12 |

`strict_limit` with a `max_ratio` of 20 on the device also passed the first row, 6 of 6 without the limit. It was not built: it needs a writable `/sys`, does not help against a large `vm.dirty_bytes`, and
slows a new device's buffered writes by an amount that an emulated guest cannot show. No fix in a process is complete, because only the kernel's own sockets may use its reserve.

The limit is half of the client's window for writes. Through vhost-user-blk on a loaded machine, writes of 1 MiB ran at 315 to 390 a second with four in flight, and at 340 to 491 with sixteen.

## Results

`bench.block_devices`, in an emulated guest with Linux 6.12, at a load average of about 65. The cells are medians and ranges of three alternating runs. Only the comparison means anything, and ublk's speed on real hardware is not measured.

| Job | The kernel's NBD client, IOPS | ublk, IOPS |
|---|---|---|
| write-qd32 | 1,456 (1,401-1,460) | 1,921 (1,840-2,135) |
| read-qd32 | 1,775 (1,601-1,856) | 2,233 (1,858-2,588) |
| write-128k-qd8 | 98.5 (88-99.4) | 148 (141-164) |
| read-128k-qd8 | 101 (69.8-121) | 137 (111-148) |

At a load average of about 100, with the limit on copies, ublk was ahead by 14 to 43% in three jobs and 5% behind in read-qd32, with overlapping ranges. At a queue depth of 1 both wait for timers of QEMU's network, at 16 writes a second.

By hand, the guest test passed with a stall of two minutes, and with Linux 7.3, where the resize reached the mounted device. Three mounted devices under verifying fio survived 37 kills and upgrades, about half of them
within 0.3 s of the previous start, while a fourth was attached and detached in a loop.

## Details and rare cases

If the agent exits while stalled writes fill the queue, Linux 6.12 notices only after the 30 s in `/sys/block/NAME/queue/io_timeout`. A lower value is safe, because it fails no request.
