# A cutover undid a takeover, and the client then waited 36 s

An independent tester cut a primary off from its writer's host and from its mirror. The mirror took over at 0.7 s. At 5 s the unreachable member promoted the standby, removed the reachable member, and was the primary again.
The pair was in sync, but the client asked for the next takeover only at 41 s.

There were two causes.

- **Placement.** A standby's copy kept its source when it became the re-mirror, although the queue had chosen the other member, which was the primary by then. The promotion now changes to the chosen source,
  if that one can use the same standby. Otherwise it stays, because a second takeover is far shorter than a full copy.
- **Client.** Every change of the primary within one silence counted as a takeover that had not helped, and postponed the next by seven times the stall. That backoff is for two members that are both unreachable.
  A config with a mirror that was no member before now clears it.

The second fix is needed by itself, because the member with fewer failed links is the source even if the client cannot reach it. The stall is now the 5 s that a writer waits for a relay.

`SharedRackTest.MirrorThatHasTakenOverIsTheSourceOfThePromotion` and `BlockClientTest.AsksANewMirrorToTakeOverAlthoughTheLastTakeoverWasUndone` failed without their fixes.
