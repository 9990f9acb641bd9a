# A delayed registration ended a live session

**Found by** `controller-scale`, in the logs of an [overloaded controller](backlog-taken-for-silence.md).

**How it showed.** A running server lost its session, its peers were told that it was suspected, and the controller logged that its disk was older than it was.

**Cause.** A node abandons a connection whose `Register` gets no answer, and registers on another. The two can belong to different network threads, so the
controller could handle the first `Register` last. Any `Register` replaced the node's session, and this one had a lower mark than the node had reported since.

**Fix.** A `Register` with a lower mark is refused while the node has a session that is being set up or was heard within the lease term. The refusal has no reason,
so a node that still waits tries again. A rollback is logged at the session's first heartbeat, which an abandoned connection never sends.

| Rejected | Why |
|---|---|
| The order in which the connections were accepted | It passes through the same threads, and spare connections are old |
| An attempt number in `Register` | It orders only one process's attempts, and servers of earlier releases send none |
| `is_restart` | A process's first attempt can be the delayed one |

**Cost.** A server that returns with an old disk is admitted only once its earlier session has been silent for 1 s. A delayed `Register` with an equal mark, which is possible only
before the node's first heartbeat, still makes the node register once more.

**Tests.** `DelayedRegisterTest`.
