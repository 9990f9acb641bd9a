# A crash of the source's agent during a migration corrupted the guest

**Found by** an independent tester who read QEMU's source, and shown with a real guest. After the migration, the guest's page cache had old content, and its
writes of one byte destroyed up to 62 of 64 blocks of the volume.

**Cause.** The agent reports the pages that it fills through the vhost dirty log. QEMU frees that log unread when the connection closes, and completes the
migration nevertheless. The agent assumed that a logged page stays logged.

**Fix, if the agent returns.** A connection whose logging is on before its first log began during a migration, so it logs every page.

**Fix, if it stays down.** Nobody is left on the source to stop the migration, so the destination has to find out from the migrated state.

- When the logging starts, the agent writes a mark into the used ring's flags. QEMU waits for that before it copies the first page, so the mark always arrives.
  The agent clears it when the logging ends, or when QEMU stops the queue, after which QEMU reads the log.
- A mark together with a new in-flight table means that the guest has moved, and that its queue was not stopped.
- The mark of an agent that starts during a migration can be lost with the log, if that agent dies too. But the flags share a word with the used index, and QEMU
  passes the source's index as the queue's base. So if the agent has answered any request and the mark is missing, the two differ.
- The destination then fails all requests, and stores a second mark, which lasts through its own crashes and further migrations until the driver resets the device.

No existing state covers this: the in-flight table does not migrate, and the zone does not know when QEMU's migration starts. Virtio allows only 0 and 1 in those flags,
but it defines only bit 0, and that stays clear.

| Rejected | Why |
|---|---|
| Keep the socket in systemd's descriptor store, so that QEMU waits | A stop of the service empties the store, and a forced detach closes the socket |
| Refuse whenever the source's queue was not stopped | A guest could no longer leave a host whose agent was down beforehand, which is safe |
| Return a special base at a clean stop | QEMU's destination refuses a base that does not match the ring |

**Cost.** A reconnection during a migration copies the whole memory again, and sets one bit for each page in one turn of the event loop, which is 32 KiB for each GiB.
If the agent dies during a migration that is then cancelled, and stays down during the next, that guest needs a reboot although its memory is whole.

**What remains.** Only this volume is protected, and not the guest's other disks or its network peers. A source of 0.5.0 writes no mark. After two crashes in one
migration, the loss is missed if the second agent answered an exact multiple of 65,536 requests on every queue.

**Tests.** In `test_vhost_user.py`, `test_agent_that_returns_during_a_migration_logs_every_page` and
`test_guest_whose_migration_ended_without_its_agent_cannot_write_until_a_reset` fail without the fix.
`SplitRingTest.UsedIndexBehindTheBaseShowsALostLogOnlyWithANewTable` covers the second crash.
