# Logs and DNS on the I/O path

**Logs.** A full pipe on standard error blocked whichever thread logged next, and with it all volumes of
that thread. spdlog's asynchronous logger was the obvious fix, and the audit log used it. It was rejected
for two reasons: its flush does not wait, so a failed check would lose its message before `abort`, and
its destructor joins a thread that may be blocked for ever. `BackgroundWriter` waits only while the output
makes progress, and writes with `write(2)`, because `exit` would block on a stdio buffer. The price is
that SIGKILL can lose the last lines.

**DNS.** Every connection attempt resolved its host again, so a failover waited for the resolver's
timeouts. Addresses are now cached by host, not by port, so the recovery port shares the entry. A cache
alone does not help an agent that has never needed the mirror, so a volume's session announces the
mirror's address with each configuration. Announcing it from the link failed the process test: that link
is created only at the failover. Advertising numeric addresses would also cover the first copy to an unknown server, but
would break hosts whose name resolves differently for their peers.

**The kernel's NBD client.** `nbd_xmit_timeout` in `drivers/block/nbd.c` tests `num_connections > 1`
before it looks at a timeout of 0, and marks the connection dead. Only one connection without a timeout
reaches the branch that restarts the timer. Not advertising multi-connection support would make the kernel
refuse such a device, but would also limit `nbdcopy` to one connection, and one is `nbd-client`'s default.
