# An idle segment lost track of its servers

A tester of the clients drained both members of a segment to which the agent had sent no request, and later stopped the controllers.
I/O to that healthy segment waited for the whole outage.

**Cause.** Only a session that had been open once was restored, and the agent opened only one segment. An idle snapshot never asked at all.

**Fix.** The agent opens a session to every idle segment, so the servers tell it of each move. It locates an idle snapshot about once a minute.

**Cost.** One background query to the controller for each segment after an attach or a restart, within the client's limit of 20 a second.

**Test.** `BlockClientTest.IdleVolumeThatHasSentNoRequestFollowsItsMoves`.
