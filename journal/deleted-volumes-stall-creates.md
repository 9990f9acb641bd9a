# Creates failed once deleted volumes held the spare space

**Found by** a tester of the control plane, without any fault.

**How it showed.** With 92% of a zone live and five creates and deletes a second, most creates waited for 5 s and failed with 503.

**Cause.** `placement` ended a reservation when the node's provisioned bytes grew. A purge and a create in one report cancelled out, so the reservation stayed for
its 5 s, and the controller does not purge for a reservation. Besides, concurrent creates all counted on the same purged volume, and `placement` held back each refusal for 750 ms.

**Fix.** Reports name the members that were created or have grown, and a node reports a deletion at once. `placement` refuses at once while there is anything to purge. One
selection covers all refused requests and the ledger's reservations, and the requests are repeated after 5 ms, with a growing delay.

In the tester's case, all 200 creates then succeeded, with a median of 17 ms and a p99 of 42 ms on a busy machine.

**Cost.** While deleted volumes exist, a refusal that the controller's figures do not explain is final only after 1.5 s.

**Tests.** `test_creates_succeed_while_deleted_volumes_hold_the_spare_space`.
