# What the code assumes about etcd, NBD and Linux

The simulator replaces these three, so it cannot check them. A reader who had written none of the
code compared it with their documentation and source. "Read" means that the source named agrees;
"run" means that a test shows it.

## etcd 3.4

| Assumption | Basis |
|---|---|
| A transaction takes 128 comparisons and 128 operations, counted apart. A batch has 2 and at most 128 | Read: `checkTxnRequest` in `v3rpc/key.go` |
| A key twice in one transaction is refused, and `RecordWriter` would retry it forever. Volumes, nodes and revocations each allow one write per key at a time | Read: `rpctypes/error.go`, and every caller of `RecordWriter::write` |
| A batch is far below 1.5 MiB: 126 node records of about 2 KiB at most, or 126 smaller volume records twice | Read: the controller's input limits |
| A page is not cut off at gRPC's default of 4 MiB | Run on 3.4.23: `ReadsAReplyOfEightMebibytes` |
| A learner, a lost leader and a timeout all give `Unavailable`, so the client tries another member | Read: `rpctypes/error.go` |
| A transaction that fails may have committed. None is resent without a condition that its own commit breaks, except puts of the same value | Read: `RecordWriter`, `LeaderElection`, `restore_backup` |
| Compaction gives `OutOfRange`. Only the standby reads old revisions, and it then loads everything again | Read: `rpctypes/error.go`; run in the simulator: `SurvivesLostRequestsAndCompaction` |
| A paged read names no revision, so it is not a snapshot. The loader holds the fence, and a restore is followed by a rebuild | Read: `PrefixReader`, `ZoneLoader`, `restore_backup` |

One assumption was wrong. `ResourceExhausted` was taken for an answer that every member would give.
A member also returns it when it has 5,000 committed entries left to apply
(`maxGapBetweenApplyAndCommitIndex`), so the client now moves on. No test provokes that state.

An exceeded quota refuses puts and allows reads. By our reading the leader then keeps issuing leases
and commits nothing; see [etcd-recovery.md](../docs/operating/etcd-recovery.md#etcd-is-full). It was not run.

## NBD

Read against the request types and error values in the NBD project's `doc/proto.md`. The available
revision predates the final text on `WRITE_ZEROES`, `FAST_ZERO` and multiple connections; for those,
and for negotiation, the evidence is the tests with libnbd and QEMU. No difference was found.

- A flush covers only answered writes. Those are durable on both replicas, so it returns at once.
- A disconnect is not answered, and outstanding requests finish first.
- With structured replies, a read and its error are chunks. A read of no bytes has no data chunk.
- Block status has at least one extent and does not pass the end of the request.
- Past the end, a write gets `ENOSPC`; an unknown command or flag gets `EINVAL`.

## io_uring and the disk

`io_test` passes on Debian 12's kernel, 6.1.197, in QEMU, as an unprivileged user with
`ulimit -l 64`. The disk tests ran there on ext4 over virtio. All other measurements are from a newer
kernel, and 6.1 lacks `TCP_RTO_MAX_MS`, so an idle connection may resume later there after an outage.

| Assumption | Basis |
|---|---|
| An overflowed completion is kept. If the kernel loses one for lack of memory, `EBADR` stops the process | Read: `io_uring_setup(2)`, `io_uring_enter(2)` |
| Submitting works during an overflow. The manual allows `EBUSY`, on which `Ring::get_entry` would spin | Run on both kernels: `CompletionQueueOverflowLosesNoCompletion` |
| A flush is not ordered after writes in flight. The checkpointer flushes only after their completions | Read: `io_uring_enter(2)` |
| `RWF_DSYNC` covers only its own range. Direct extents and log batches each use it, and recovery flushes first | Read: `pwritev2(2)` |
| A transfer may be short, and a cancelled operation still completes. Its completion owns the buffers and the descriptor until then | Read: `file_disk.cc`, `socket_stream.cc`, `Ring::abandon_operations` |

Not checked: that a device honours flushes and writes a sector atomically, and that `CLOCK_BOOTTIME`
advances while a virtual machine is paused. Leases depend on the last.

## What the reading found in our own code

| Finding | Outcome |
|---|---|
| Opening a session reset its limits. On a hung disk, 8 sessions queued 251 MiB of reads against a limit of 32 MiB, and, on a working one, 20 sessions read 20 MiB in 0.4 s at a limit of 1 MiB/s | The counts belong to the replica (`session_test.cc`) |
| A disk of another zone would start a rebuild and bring its volumes along | The disk records its zone. A disk of another region's zone of the same name is still accepted |
| Two servers with one `name` would retire each other's nodes | The name must be the certificate's |
| The controller parsed an agent's 16 MiB message before checking its size | Checked first |
| A server can claim any node id, pass on a forged config, and query any volume's secret | Left, and stated in `docs/concepts/security.md`. A node id moves with its disk, so a certificate cannot name it, and peers relay configs, so containment needs signed ones. Removing the secret for non-members is unsafe: a member that got the config from one would fence its client |
| The snapshot slot allows 1 KiB for a replica, and 1,024 uncommitted writes take 16 KiB. An overflow stops the store, and replay repeats it | Left. From 16 GiB of capacity up, it takes about 4,000 volumes on one shard at that depth |
| Requests are bounded for each volume (32 MiB) and replies for each connection (512 MiB), but neither for a server | Left |
