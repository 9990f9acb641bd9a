# The printed remedies for an awaited server were wrong

**Found by** a reading of the runbooks against the product.

**How it showed.** `volume explain` and `status` advised `bulkhead server remove NAME --force`, which failed for lack of `--zone`. The explanation also said to start either member of an
unavailable volume, although one was running and only the other could help.

**Cause.** The controller did not know its zone's name where it words the advice, and the tests compared only a part of the command. The second sentence was older than the wait for a witness.

**Fix.** The advice has the zone. The explanation says to start the members that are down.

**Cost.** None.

**Tests.** `wait_for_remedy` in `test_old_disks.py`, and `test_explanation_names_the_former_member_that_a_read_waits_for`.
