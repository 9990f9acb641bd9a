# Transport security

## Problem

Every connection must be mutually authenticated, one zone's credentials must be worthless in another,
and 10,000 connections must come back cheaply after a partition heals.

## Certificate authorities

etcd 3.4 with `--client-cert-auth` accepts whatever its CA file signed. With one CA per region, any
server's key opens every etcd. With one per zone, it still opens its own zone's etcd. So each zone has
two, `control` and `servers`, and etcd trusts only the first. They are independent roots: a chain
through intermediates would add a certificate to decode and a signature to verify in each handshake.
`api` and `agent` trust all CAs, so each CA names its scope and the leaf is checked against it.

Issuing one process's credentials takes 1 ms on tmpfs, and 3 to 27 ms on a busy disk (six `fsync`s).

## Handshake cost

Processor time for both ends together, including TCP setup, the hellos and one frame each way
(`io-bench`, 400 connections, a busy machine; ranges of three runs):

| Variant | Full | Resumed | Heap per idle pair, resumed |
|---|---|---|---|
| The test machine's default key exchange, P-384 (two runs) | 7.6 to 11.2 ms | 7.1 ms | 40 KiB |
| X25519, stateless tickets | 2.3 to 2.4 ms | 1.8 to 2.0 ms | 40 KiB |
| **X25519, sessions in memory** | 1.6 to 2.2 ms | 1.1 to 1.4 ms | 32 KiB |

The guess was that certificate decoding would dominate. The first profile showed generic big-number
arithmetic instead: the system's OpenSSL configuration listed P-384 first, which OpenSSL 3.0 has no
fast code for. Bulkhead now states its own order: X25519, P-256, P-384.

Decoding came second. A stateless ticket contains the client's certificate, so resuming from it
decodes that again and saves little. Sessions therefore stay in the server's memory, 8,192 at most.
At first each was usable once, so only the first of a pair's simultaneous connections resumed; now
all of them resume a copy of one session, and no early data is accepted. A restarted process pays for full handshakes. OpenSSL invalidates the session of a
connection that ends without `close_notify`, which after a partition is all of them, so `TlsSession`
marks each connection as shut down before freeing it.

The soak showed that 8,192 is too weak a bound. A peer that restarts, or that gives up on a paused
process, never resumes its session, and each takes 11 KiB: `placement` grew from 3 to 8 MiB in 20
minutes, toward 90. A listener now keeps one session for each peer, as the peer does for it.

10,000 resumptions cost about 12 core-seconds, spread over the processes. Each loop iteration spends
about 0.5 ms on handshakes (at least one step), so established connections keep moving meanwhile.

## Plaintext on loopback

Encryption costs two thirds of the bulk throughput and 10 us of a round trip (`event-loop.md`), and on
loopback only a process that may capture packets could read the traffic. Such a connection drops to
plaintext after the handshake. Both ends must ask for it inside TLS, so a third party cannot force
it. The hellos cost one more round trip per connection.
