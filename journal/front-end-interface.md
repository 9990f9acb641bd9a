# One export for every front end

## The problem

NBD was the only way into a volume, and `nbd::VolumeServer` did four jobs that have nothing to do with NBD: it owned the volume, bounded
the memory, put a departed client's writes behind a barrier, and passed everything to the next agent process. Live migration added a fifth,
resubmitting a write that another client's exit had withdrawn, inside the NBD connection. vhost-user-blk and ublk need all five, and
each of them took several rounds of bugs to get right once.

## Options

| Option | Why not, or why |
|---|---|
| A `FrontEnd` that owns its connections, with the volume passed in | The barrier has to ask every other connection whether its client has gone. Each front end would repeat that loop, and the suspension |
| Translate each protocol to NBD inside the agent | It keeps the byte stream, in which stalled writes hold up reads, and NBD's handshake, which cannot announce a resize |
| **`VolumeServer` owns abstract connections; a front end is only the endpoint** | Chosen. A protocol implements `FrontEndConnection` and `FrontEnd`, and the five jobs exist once |

The write path stayed a template, so that an NBD write still allocates one callback.

## Two kinds of client

An NBD client sends a request once, so the next process must continue exactly that request: it waits for the saved write, and never
submits it again. A virtio or ublk client keeps the request until its answer. For those, an upgrade could have used NBD's mechanism, but a
crash needs resending anyway. `ResendingConnection` therefore resends in both cases, so the crash path runs at every upgrade. The price is
that a stalled write is sent twice. The saved writes, for which nobody waits any more, go behind the barrier at once.

I first planned a barrier after the resent writes too, and an order across queues. Both matter only if a client has two overlapping writes in
flight, for which virtio promises no order, so neither was built. The independent checker's vhost-user-blk client therefore does not overlap its writes.

`ResendingConnection` needs none of NBD's splitting under memory pressure. It always copies a write in pieces of 1 MiB, which fit a volume's
guaranteed memory, and a read reserves only its bookkeeping, because its data goes to the client's memory as it arrives.

## Faults found on the way

| Fault | Fix | Before | After |
|---|---|---|---|
| Granted handovers counted as fruitless queries | The locator refunds a grant | 20 a second after the first 64 | The last of 300 first writes waits 0.18 s |
| The read of a read-modify-write was charged | The server charges the read and lets the write pass; a segment's client charges only the write | Half of the limit | 100 of 100 writes a second |
| A request for one extent listed up to 1 GiB | The listed length follows the last extent, times 8 | 2.2 times the latency of a request for 256 KiB, and 12.0 s for `qemu-img convert` of 2 GiB | The same latency, and 5.6 s on a loaded machine |
| A split request had to be alone in its connection | Each request says whether it is a piece; replies to writes are held while a single reply is open | It waited for a stalled write | It does not |

For one extent, a flag in the request to the server would have been exact, but it needs a parameter in the store's listing, and does nothing for
snapshots or older servers. Probing with growing ranges in each request would have cost a blank volume three round trips instead of one.

Once 64 MiB of writes wait on an NBD connection, later reads still wait. They are behind those writes in one byte stream, and passing
them would mean spilling tenants' data to the host's disk. vhost-user-blk has no such limit.
