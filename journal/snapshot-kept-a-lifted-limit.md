# A snapshot's attachment kept a lifted I/O limit

**Found by** a tester of the clients, who read 1 MiB of a snapshot under a limit of 10 KiB/s and then removed the limit. The next read of 4 KiB waited for 101 s.

**Cause.** The client [learns the limits from replies](snapshots-ignored-io-limits.md), and sent no request while it paid off the previous one.

**Fix.** While more than a second of the wait remains, the client asks a member for the status of one block every second, outside the limit. The reply has the present limits.
Lifting a limit also clears its debt, which a later limit used to inherit, and a refusal, which has no limits, no longer replaces them.

**Rejected.** Taking the limits from the agent's check with the controller. Backups make no such check.

**Cost.** At most one more request a second for an attachment that waits for its limit.

**Test.** `BlockClientTest.WaitingReadOfASnapshotLearnsThatTheLimitIsLifted`.
