# A budget of 0 did not say what it still allows

**Found by** a tester of the documented limits. With a budget of 0, repairs carried 8.7 MB in 1.6 s, while `set-budget` printed a rate of 0.

**Cause.** A budget of 0 stops copies and relays, and leaves each server its share for rejoin and repair. Only `recovery status` showed that rate.

**Fix.** `set-budget` and `status` print it. The behavior stays, because programs set 0 in order to stop copies, and a
returning server must still be able to rejoin.

**Cost.** None.

**Test.** `test_repairs_stay_within_the_rate_that_a_budget_of_zero_reports` counts the bytes on the recovery ports against the printed rate.
