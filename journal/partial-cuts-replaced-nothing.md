# A server that lost only its peers, or only the controller, kept its copies

Independent testers found two faults in which a server kept reporting to placement, which therefore replaced nothing.

**A standby that no peer reached** stayed `catching_up` without end, the forecast counted on it, and the primary's crash then stalled a write for a full copy. Only silence ended a standby.
A standby's task now records since when its target has not answered. The forecast ignores such a holder at once, and the standby is replaced after 60 s, if its source reaches another target and is not impaired itself.
The nodes' lists of failed links cannot tell that time, because a link is dropped with its copy.

**A mirror that had lost the controller** counted as down there, so its volumes' snapshots and resizes waited. Its pairs stayed in sync, so nobody reported them to placement.
Its volumes now move away after 30 s, in the class of drains, with the purpose `no_controller`. The 4 s of a member that is down would let a short overload of one server evacuate it, and these volumes have two copies.
`volume explain` still calls such a volume not writable until it has moved, because the controller cannot see that the pair is in sync.

Both wait 15 minutes if three servers are cut off, since a shared fault usually ends before that many copies would.

`StreamingStandbyTest.StandbyThatItsSourceCannotReachIsNotForecastAndIsReplaced` and `SharedRackTest.MemberThatHasLostOnlyTheControllerIsReplacedAfterAHoldDown` failed without their fixes.
