# 64 MiB of waiting writes hold up their NBD connection

**Found by** the fix that lets other requests pass writes which wait for snapshot space. A write to a blank chunk still
waited behind 104 MiB of overwrites on the same connection.

**Cause.** The agent stops reading a connection at 64 MiB of unanswered requests.

**Why no fix exists within the agent's memory bound.** An NBD connection is one byte stream, and a write's data follows its header. To reach a later request, the agent
must take the data of every earlier write, and a client may send any number of them. The protocol cannot ask for data again. So the agent can only do one of these with a write that waits:

| Choice | Result |
|---|---|
| Keep it in memory | No bound. A larger limit only moves the wait |
| Store it on the host's disk | The same wait once that is full, and tenants' data on a disk that the agent does not otherwise use for it |
| Fail it | An I/O error in the guest for a wait that would have ended |
| Send it to the servers | They lack the space; that is why it waits |
| Stop reading | Later requests of this connection wait, and nothing is lost |

The last one stays, and the manual states it as a limit. The volume's other connections are served.

**Test.** `test_connection_that_waiting_writes_fill_holds_up_no_other_and_loses_nothing` replaces the expected failure. It has the same load, and the same 8 s for the small write on a second connection.
