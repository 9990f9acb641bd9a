# A waiting write fails if another client exits during the agent's upgrade (open)

**Found by** a tester of the clients' fixes, in 2 to 3% of 640 chances, with 192 exits around each upgrade. No data is lost or wrong.

**Cause.** A client's exit withdraws all writes that wait for a migration's handover, and a timer then lets the other connections submit theirs again. A connection that is being suspended answers with `EIO` instead.

**Why it stays.** No fix was built. Letting a suspending connection submit the write again was rejected by reading: the segments of a volume are suspended one after another, so a part of that write could miss the saved state.

**Test.** `VolumeServerTest.WriteThatIsWithdrawnDuringASuspensionIsExpectedToFail`.
