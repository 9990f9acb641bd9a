# `check-stop` permitted the stop of a volume's only live copy

**Found by** a tester of the operator's tools. The mirror had restarted and could not reach its peer, so it had no witness. `server check-stop` for the primary's server said yes, and the stop made the volume unavailable.

**Cause.** The forecast took every replica in an inventory for one that can serve alone. Since restarted replicas need a witness, inventories also list those that wait for one.

**Fix.** A member of a degraded pair counts as a survivor only if it reports the pair as degraded itself, which only a replica that can serve alone does.

**Cost.** While only one of two good members has reported a failed link, the command says no.

**Test.** `SharedRackTest.MemberThatCannotServeAloneIsNoSurvivor`.
