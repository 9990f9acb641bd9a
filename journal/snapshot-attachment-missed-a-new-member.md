# A snapshot's attachment missed a new member

**Found by** a tester of the clients. A minute after a re-mirror, the controllers were killed. The volume was still read, but 7 or 8 of the 16 segments of its healthy snapshot were not.

**Cause.** The surviving member answered every request, so the client never asked for the new one. The [shared check](snapshot-checks-delayed-other-volumes.md) always
asked about the first segment, and a backup makes no check. Without a lease, a reply needs the other member's answer, and the client waited for the dead server's.

**Fix.** As with an ordinary attachment, the client now learns the members from the servers: one without a lease names them before its reply.
The segments also take turns in the check, which covers a pair whose members have both been replaced. The turns alone would take about 100 minutes for 1,024 segments.

**Cost.** One small message for each request while a server has no lease.

**Tests.** `BlockClientTest.SnapshotLearnsANewMemberDuringAnOutageOfTheController`, `BlockClientTest.SegmentsOfASnapshotShareOneCheckOfItsExistence`
and `ServerSnapshotTest.MemberWithoutALeaseNamesBothMembersBeforeItsReply`.
