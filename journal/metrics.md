# Metrics

Every daemon needs authenticated metrics, at no cost to the I/O path, within an idle server's 24 MiB.

## Where the counters live

| Option | Outcome |
|---|---|
| prometheus-cpp's registry | Not built. Its counters are atomics that the shards would share, and most values are gauges that are cheaper to compute on demand |
| Plain counters, which a scrape reads on their own thread | Chosen. Only the library's text serializer is used. A hung thread makes the scrape time out, which is a health check for free |

A request's arrival time was already known, but not its reply time. Timing one request in 17 brings the
cost to 4.8 ns a request. A rare long wait may escape the sample, so stalls have exact gauges. Disk
operations were already timed, and all are recorded.

## Authentication

A bearer token would be seen by every scraped server, so a stolen server would read other zones' metrics.
A client certificate discloses nothing, and all other listeners already refuse an unknown role.

An agent's certificate could not serve TLS, so that it could not pose as the API, whose CA it shares. It
now can, but its only host name is `agent.bulkhead.invalid`. The alternative was a second CA and a second
certificate to rotate on every host.

## Default

A deployed region serves metrics unless its inventory says otherwise: the upgrade procedure and the
runbooks need `/healthz`. It was off at first, so a new operator had to restart every daemon to follow
them. A local cluster leaves them off, because its daemons share one range of loopback ports.

## What failed

500 scrapes on new connections grew a server from 18.2 to 24.1 MiB: each left a resumable TLS session,
of which 8,192 are kept. Without sessions for monitors it stays at 18.3 MiB.

The restart benchmark first reported starts of 4 ms after SIGKILL. It probed the port, which was still
open from the killed process. It now waits for the registration.
