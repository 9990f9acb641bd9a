# A late DELETE removed a later migration's attachment

A tester of the clients handed a migration back and started it again. The agent's `DELETE` with the first destination's attachment number
closed the second one's socket.

**Cause.** Until its handover, a destination has the source's attachment number, so successive destinations share one.

**Fix.** For such a destination, a `DELETE` with a number first asks the zone, and removes the export only if its attachment has ended.
The documented order, the API's call and then `DELETE`, always meets that. A new number for each destination was rejected, because a change of the number fails
the source's writes in flight.

**Cost.** One more request. The call fails with 503 if neither the primary nor the controller answers within 5 s.

**Test.** `test_delete_with_the_number_of_an_earlier_destination_leaves_a_later_one` in `test_live_migration.py`.
