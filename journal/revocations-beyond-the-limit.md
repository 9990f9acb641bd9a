# Revocations beyond a zone's limit kept the API from serving it

**Found by** a tester of the operator's procedures, as a lead, and confirmed by unit tests. The 50,001st revocation failed
with "no zone has stored the revocation yet" and the advice to repeat it. An API instance that knew an id for which a zone
had no room could also fail to read that zone's list, and so never served the zone after a restart.

**Cause.** One call both adds ids and reads the list, and a full zone refuses all of it. The instance repeated the same
call every 50 ms, and dropped its error.

**Fix.** An instance reads a zone's list before it adds to it, adds only what fits, and only reads after a failure. If all
zones are full, the revocation gets 409, which names the limit and the rotation of the token key.

**Cost.** One more call before a zone that has just returned gets its missing ids. The limit stays.

**Tests.** `ApiServiceTest.RevocationBeyondTheLimitNamesTheLimit` and `NewInstanceServesAZoneThatHasNoRoomForItsRevocations`.
