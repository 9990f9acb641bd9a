# The controller missed the exit of a killed server

**Found by** `test_stored_witness_needs_no_operator[exit_of_peer]`, which failed once in four runs on a busy machine.

**How it showed.** A primary was killed, and its mirror crashed before it had been copied. After its restart the mirror had no
[witness](old-disk-serves-without-a-witness.md), and waited for the primary or for an operator.

**Cause.** Only a FIN proves an exit, and the kernel resets a dead process's socket if it has unread bytes. The controller keeps sending leases and
configs on the session's connection. In 14 runs of that scenario, 13 left all of the server's sockets to the controllers in `TIME_WAIT`, and were served. One
did not, and waited. Pausing the primary before the kill makes that certain. The same race made [some failovers](write-stall.md) wait for the lease.

**Fix.** After its first lease a node opens a second connection to the leader, and binds it to its incarnation (`ExitWatch`). The controller sends nothing on it
afterwards, so an exit ends it with a FIN. The proof is the same as before, with the same comparison of addresses against a proxy. A binding ends with the
leader's term, and proves nothing about a later incarnation. The controller invites the node, so either may be of an earlier release.

**Rejected.** A reset, even with a refused connection, is no proof, because a firewall causes both. The survivor could record a mere absence and then refuse to
pair with that incarnation. That would also cover a loss of power, but a pair would need the controller to heal after some link failures.

**Cost.** The leader has a second connection for each node, and one more TLS handshake for each after a takeover, spread over 10 ms for each node of the zone. A node connects only while it has a valid
lease, so a leader with a backlog gets none of them. Until it has connected, an exit with unread bytes still counts as silence. The first fix opened no such connections in a
zone of 2,000 nodes or more, which left the bug there. Removing that exception needed twice the listener's limit of 16,384 connections, or they would have displaced sessions.

With `controller-scale --servers 2200 --volumes 20000 --creates 500 --repeats 0 --start-rate 100`, one run each on a shared machine at a load average near 95, the idle leader had 157 MiB
with these connections and 109 MiB without, which is 22 KiB for each. It used 0.51 and 0.47 cores, and no lease lapsed in that stage or in the link cut. While the servers connected,
260 and 30 leases lapsed. A takeover and larger zones were not measured.

**Tests.** `test_stored_witness_needs_no_operator[exit_of_paused_peer]`, which fails without the fix, and `ExitWatchTest`, which includes a large zone.
`ExitConnectionTest` covers the wait for a lease. With the fix, 30 of 30 runs of the first scenario were served, and 4 of those had a socket that was reset.

## Details and rare cases

- The kernel resets a dead process's connection if it has unread bytes, so each node also keeps an idle connection to the leader, whose FIN
  proves the same. It opens that within 10 ms times the zone's node count of its first lease, which makes 100 handshakes a second in the
  zone. It postpones that while it has no valid lease, as when the leader has a backlog.
