# A hint left the zone with its holder

**Found by** a reader of the [hints](etcd-loss-undid-a-fence.md).

**How it showed.** A server with a hint stopped, the leader changed, and the server was removed. The change then had one copy outside etcd for as long as the member stayed away.

**Cause.** A leader learns of hints only from the nodes that register with it, so it replaced none of a holder that it had never heard.

**Fix.** When such a node is removed or gets a new disk, the leader stores the record of every volume with an absent member again.

**Rejected.** Doing so whenever an unheard node is down would write a hint for every degraded volume at each change of leader in a mass failure.

**Cost.** Some of those hints are needless. They are dropped when the member returns or is replaced.

**Test.** `HintTest.AnotherServerTakesTheHintOfAHolderThatTheLeaderHasNeverHeard`.
