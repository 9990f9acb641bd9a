# The driver of the recovery races lost its nodes

**Found by** the `placement-outage` scenario, which ran only 85 and 95 of its 100 races on a busy machine.

**Cause.** The driver leads the placement election, but published no count of the nodes that reach it. Since the controller replaces a placement leader that no server reaches, it took the nodes away after 8 s.
On a quiet machine the races had ended by then. The product behaved as designed.

**Fix.** The driver records its contacts as `placement` does. The scenario's checks, limits and load are unchanged.

**Cost.** None in the product.

**Test.** `test_scenario_violates_no_promise[placement-outage]`.
