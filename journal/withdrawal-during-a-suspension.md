# A waiting write failed if another client exited during the agent's upgrade

**Found by** a tester of the clients' fixes, in 2 to 3% of 640 chances, with 192 exits around each upgrade. The write got `EIO`. No data was lost or wrong.

**Cause.** A client's exit withdraws all writes that wait for a migration's handover, and a timer then lets the other connections submit theirs again. That failed in three orders of events:

1. The timer ran after the connection had been paused for the suspension, and such a connection submitted nothing.
2. The volume was saved before the timer ran, which failed the withdrawn writes for good.
3. In the successor, a restored request detected the exit before a later connection was restored, whose write was then missing. A reading of the code found this one.

**Fix.** A connection submits a withdrawn write again until the volume has saved its writes. The volume first runs the completions of the withdrawn writes, and then saves all segments in
the same turn of the event loop. They used to be saved one timer after another, so a part of a repeated write could have missed the saved state. The successor restores every
connection before it starts a request.

**Rejected.** Passing a withdrawn write to the successor as not yet submitted: a successor of release 0.3.0 would take it for a saved write.

**Cost.** None. The saved state has the same format.

**Tests.** `HeldWriteUpgradeTest` has the three orders with the real client library, for one pair and for segments. See also `VolumeServerTest.WriteThatIsWithdrawnDuringASuspensionIsSubmittedAgain`.
On real processes, 40 upgrades with 120 exits around each failed the waiting write 3 times in either layout before the fix, and never after it.
